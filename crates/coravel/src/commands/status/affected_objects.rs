//! The objects that are not known to be readable.

use super::summary::{count_unreadable_segments, format_node_names};
use crate::commands::sealed_names::ReportedObject;
use crate::terminal::{print_diagnostic, print_line};
use anyhow::Result;
use coravel_admin::Administrator;
use coravel_protocol::status::{AffectedObject, AffectedObjectCursor, ClusterStatus};
use coravel_types::NodeId;
use std::collections::BTreeSet;

/// Holds one page in memory.
pub async fn print_affected_objects(administrator: &Administrator, is_json: bool) -> Result<()> {
    let mut next_cursor = Some(AffectedObjectCursor::default());
    let (mut unverified_count, mut sealed_count) = (0, 0);
    let mut offering_nodes = BTreeSet::new();
    let mut nodes_with_unnamed_failures = BTreeSet::<NodeId>::new();
    while let Some(cursor) = next_cursor {
        let page = administrator
            .get_catalog()
            .list_affected_objects(cursor)
            .await?;
        next_cursor = page.next_cursor;
        nodes_with_unnamed_failures.extend(&page.nodes_with_unnamed_failures);
        if !page.objects.is_empty() {
            offering_nodes.extend(page.offering_nodes);
        }
        for (index, object) in page.objects.into_iter().enumerate() {
            let unverified = page
                .unverified_segments
                .get(index)
                .is_some_and(|segments| !segments.is_empty());
            unverified_count += usize::from(unverified);
            sealed_count += usize::from(object.is_key_sealed);
            print_line(match (is_json, unverified) {
                (true, _) => serde_json::to_string(&ReportedObject { object, unverified })?,
                (false, true) => format!("{} (unverified)", format_object(&object)),
                (false, false) => format_object(&object),
            })?;
        }
    }
    if unverified_count > 0 {
        print_diagnostic(format_args!(
            "warning: {unverified_count} of these objects may be readable, and are marked as \
             unverified: a node has yet to list them, their repair is pending, or only a failed \
             repair marks them. Read each, and check it with `coravel object inspect`, before you \
             delete it"
        ));
    }
    if sealed_count > 0 {
        print_diagnostic(format_args!(
            "warning: {sealed_count} of these keys are sealed, and an S3 request with such a key \
             does not reach the object. The hospital gets the plain keys from the output of --json \
             with `coravel object open-names`"
        ));
    }
    if !offering_nodes.is_empty() {
        print_diagnostic(format_args!(
            "warning: these objects may be intact on nodes that store groups which the cluster map \
             does not assign to them ({}): repeat the drains and replacements that a catalog \
             restore has undone before you delete any object",
            format_node_names(&Vec::from_iter(offering_nodes))
        ));
    }
    if !nodes_with_unnamed_failures.is_empty() {
        print_diagnostic(format_args!(
            "warning: this list may be incomplete, because nodes have more failed repairs than \
             their reports name ({}): an object whose projections are stored with wrong bytes can \
             be missing from it",
            format_node_names(&Vec::from_iter(nodes_with_unnamed_failures))
        ));
    }
    Ok(())
}

pub fn format_unrecoverable(status: &ClusterStatus) -> String {
    let count = status.repair.unrecoverable_count;
    let mut text = if !status.processes.scope.includes_totals() {
        "These objects, and possibly others, are not known to be readable. The Trust can list all of them.".to_owned()
    } else if count == 0 {
        format!(
            "{} segments are not verified to be readable. \
             `coravel status --unrecoverable` lists their objects.",
            status.unverified_segment_count
        )
    } else if count > count_unreadable_segments(status) {
        format!(
            "The repairs of {count} segments have fewer than four usable helpers. \
             `coravel status --unrecoverable` lists the objects that may be unreadable."
        )
    } else {
        format!(
            "{count} segments have fewer than four reachable projections. \
             `coravel status --unrecoverable` lists all of their objects."
        )
    };
    for object in &status.unrecoverable_objects {
        text += &format!("\n  {}", format_object(object));
    }
    if !status.repair_failing_nodes.is_empty() {
        let names = format_node_names(&status.repair_failing_nodes);
        text += &format!("\nNodes whose repairs have failed because of a helper's reply: {names}");
    }
    text
}

fn format_object(object: &AffectedObject) -> String {
    let name = format!("s3://{}/{}", object.bucket, object.key);
    let version = object
        .version_id
        .as_ref()
        .map(|id| format!(" version {}", id.escape_debug()));
    format!(
        "hospital {}: {name:?}{}{}{}",
        object.hospital,
        if object.is_key_sealed {
            " (sealed key)"
        } else {
            ""
        },
        version.unwrap_or_default(),
        if object.is_upload {
            " (unfinished upload)"
        } else {
            ""
        }
    )
}
