//! Commands that cannot be undone, against a running cluster.

use crate::support::{Workspace, wait_until};
use std::fs;

pub const ADMIN_CONFIG: &str = "cluster/admin.toml";

pub fn start_cluster() -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command("dev up --dir cluster --detach");
    workspace
}

pub fn add_config(arguments: &str) -> String {
    format!("{arguments} --config {ADMIN_CONFIG}")
}

#[test]
fn revocation_that_ends_service_or_names_nobody_needs_force() {
    let workspace = start_cluster();
    for (party, expected_message) in [
        ("operator nobody", "no operator is named"),
        ("hospital 7", "no hospital is named"),
        ("node op0.9", "node 0.9 is not registered"),
        ("gateway hospital0.9", "has never connected"),
        ("catalog 9", "host 9 is not a catalog host"),
    ] {
        workspace.assert_failure(&add_config(&format!("revoke {party}")), expected_message);
    }
    let wait_for_voters = |voter_count: usize| {
        wait_until("the voters", || {
            let status = workspace.get_status(ADMIN_CONFIG);
            let replicas = status["catalog"]["replicas"].as_array().unwrap().iter();
            let voters: Vec<_> = replicas
                .filter(|replica| replica["is_voter"] == true)
                .collect();
            voters.len() == voter_count && voters.iter().all(|replica| replica["is_up"] == true)
        })
    };
    wait_for_voters(5);
    for index in 0..2 {
        workspace.run_command(&add_config(&format!("revoke operator op{index}")));
        workspace.run_command(&add_config(&format!("revoke catalog {index}")));
        wait_for_voters(4 - index);
    }
    for (party, expected_message) in [
        ("operator op2", "fewer than 4 complete and reachable slots"),
        ("node op2.0", "fewer than 4 complete and reachable slots"),
        ("catalog 2", "only 2 of 5 catalog hosts would be voting"),
        ("key cluster/operators/op2/certificates.pem", "fewer than 4"),
        (
            "key cluster/catalog2/credentials/certificates.pem",
            "only 2 of 5",
        ),
        ("key cluster/root/certificates.pem", "is the root key"),
    ] {
        workspace.assert_failure(&add_config(&format!("revoke {party}")), expected_message);
    }
    let is_reachable = || workspace.get_status(ADMIN_CONFIG)["operators"][2]["reachable"] == true;
    assert!(is_reachable());
    workspace.run_command(&add_config("revoke operator op2 --force"));
    assert!(!is_reachable());
}

#[test]
fn key_of_an_operator_is_refused_under_another_name() {
    let workspace = start_cluster();
    workspace.run_command("certificate request --dir cluster/operators/op0 --output request");
    let records_path = workspace.get_path("cluster/root/records.toml");
    let records = fs::read_to_string(&records_path).unwrap();
    for kind in ["operator", "hospital"] {
        let command = format!("{kind} enrol twin --request request --output reply");
        workspace.assert_failure(
            &add_config(&command),
            "already enrolled as operator \"op0\"",
        );
    }
    assert_eq!(fs::read_to_string(&records_path).unwrap(), records);

    // Records that lack the operator: the catalog still knows its key.
    fs::write(&records_path, "format_version = 1\n").unwrap();
    let command = add_config("operator enrol twin --request request --output reply");
    workspace.assert_failure(&command, "already enrolled as operator \"op0\"");
}

#[test]
fn replica_of_a_running_catalog_is_neither_initialized_nor_restored() {
    let workspace = start_cluster();
    workspace.run_command(&add_config("catalog backup --output backup"));
    let config = fs::read_to_string(workspace.get_path("cluster/catalog0/config.toml")).unwrap();
    let mut config: toml::Table = config.parse().unwrap();
    let data_directory = workspace.get_path("empty");
    config["catalog"]["data_dir"] = data_directory.to_str().unwrap().into();
    let config_name = "cluster/catalog0/empty.toml";
    fs::write(workspace.get_path(config_name), config.to_string()).unwrap();

    let output = workspace.run_command(&format!("catalog init --config {config_name}"));
    assert!(output.contains("nothing was initialized"), "{output}");
    let restore = format!("catalog restore --from backup --config {config_name}");
    workspace.assert_failure(&restore, "would create a second catalog");
    assert!(!data_directory.exists());
    workspace.run_command("dev down --dir cluster");

    let (link, target) = (
        data_directory.join("state.redb"),
        workspace.get_path("target"),
    );
    fs::create_dir(&data_directory).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    workspace.assert_failure(&restore, "empty");
    assert!(!target.exists());
    fs::remove_file(link).unwrap();
    workspace.run_command(&restore);
}
