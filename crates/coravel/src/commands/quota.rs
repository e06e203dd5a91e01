//! `coravel hospital quota`.

use super::admin::AdminArguments;
use crate::terminal::{format_bytes, print_line};
use anyhow::{Result, ensure};
use clap::Args;
use coravel_admin::Administrator;
use coravel_protocol::command::Command;
use coravel_types::HospitalId;

#[derive(Args)]
pub struct QuotaArguments {
    /// The hospital's name, or the number that `status` shows
    name: String,
    /// The most bytes that it may store, such as 40TB
    #[arg(required_unless_present = "remove", value_parser = coravel_admin::parse_size)]
    size: Option<u64>,
    /// Remove the quota
    #[arg(long, conflicts_with = "size")]
    remove: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

impl QuotaArguments {
    pub async fn run_command(self) -> Result<()> {
        let administrator = self.admin.create_administrator()?;
        let (hospital, name) = self.find_hospital(&administrator).await?;
        let quota_bytes = self.size;
        let command = Command::SetQuota {
            hospital,
            quota_bytes,
        };
        administrator.get_catalog().run_command(command).await?;
        let quota = format_quota(quota_bytes);
        Ok(print_line(format_args!(
            "The quota of hospital {name} is {quota}."
        ))?)
    }

    /// Returns the hospital and its label. The Trust's records may be offline, so a number is also
    /// valid if the catalog has data of that hospital, or the quota that `--remove` refers to.
    async fn find_hospital(&self, administrator: &Administrator) -> Result<(HospitalId, String)> {
        let enrolled = administrator.open_trust().and_then(|trust| {
            let hospital = trust.find_hospital(&self.name)?;
            let name = &trust.list_hospital_names()?[&hospital];
            Ok((hospital, format!("{name} ({})", hospital.0)))
        });
        let (Err(error), Ok(number)) = (&enrolled, self.name.parse()) else {
            return Ok(enrolled?);
        };
        let hospital = HospitalId(number);
        let is_known = administrator.get_status().await?.usage.iter().any(|usage| {
            let has_data = usage.stored_bytes + usage.grace_period_bytes > 0;
            usage.hospital == hospital && (has_data || (self.remove && usage.quota_bytes.is_some()))
        });
        ensure!(
            is_known,
            "no hospital with number {number} stores data, and the Trust's records do not confirm it: {error}"
        );
        Ok((hospital, number.to_string()))
    }
}

pub fn format_quota(quota_bytes: Option<u64>) -> String {
    quota_bytes.map_or("unlimited".to_owned(), format_bytes)
}
