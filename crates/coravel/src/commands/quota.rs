//! `coravel hospital quota`.

use super::admin::AdminArguments;
use crate::terminal::{format_bytes, print_line};
use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use coravel_protocol::command::Command;
use coravel_types::HospitalId;

#[derive(Args)]
pub struct QuotaArguments {
    /// The hospital's name, or the number that `status` shows
    name: String,
    /// The most bytes that it may store, such as 40TB
    #[arg(required_unless_present = "remove")]
    size: Option<ByteSize>,
    /// Remove the quota
    #[arg(long, conflicts_with = "size")]
    remove: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

impl QuotaArguments {
    pub async fn run_command(self) -> Result<()> {
        let administrator = self.admin.create_administrator()?;
        let hospital = match self.name.parse() {
            Ok(number) => HospitalId(number),
            Err(_) => administrator.open_trust()?.find_hospital(&self.name)?,
        };
        let quota_bytes = self.size.map(|size| size.as_u64());
        let command = Command::SetQuota {
            hospital,
            quota_bytes,
        };
        administrator.get_catalog().run_command(command).await?;
        let (name, quota) = (&self.name, format_quota(quota_bytes));
        Ok(print_line(format_args!(
            "The quota of hospital {name} is {quota}."
        ))?)
    }
}

pub fn format_quota(quota_bytes: Option<u64>) -> String {
    quota_bytes.map_or("unlimited".to_owned(), format_bytes)
}
