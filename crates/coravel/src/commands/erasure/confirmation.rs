//! `coravel object confirm-locks`.

use crate::commands::gateway::{GatewayArguments, finish_client};
use crate::terminal::print_line;
use anyhow::Result;
use coravel_s3::AuditedAction;

pub async fn confirm_locks(gateway: &GatewayArguments) -> Result<()> {
    let audit = gateway.open_audit_log()?;
    let client = gateway.start_client().await?;
    let action = AuditedAction {
        operation: "ConfirmLocks",
        ..AuditedAction::default()
    };
    let confirm = |action| async { (action, client.confirm_locks().await) };
    let result = audit.run_action(action, confirm).await;
    let settlement = finish_client(&client, matches!(result, Ok(Ok(_)))).await;
    audit.close_log().await?;
    settlement?;
    Ok(print_line(if result?? {
        "Confirmed. Only the locks that are set now protect the hospital's data."
    } else {
        "The hospital has no unconfirmed loss of locks."
    })?)
}
