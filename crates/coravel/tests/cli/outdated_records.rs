//! Commands of a Trust whose records or addresses are outdated.

use crate::guards::{ADMIN_CONFIG, add_config, start_cluster};
use crate::support::{Workspace, wait_until};
use std::fs;

const RECORDS_FILE: &str = "cluster/root/records.toml";

/// Returns the operator's subject.
fn enrol_operator(workspace: &Workspace, name: &str) -> String {
    let directory = format!("cluster/operators/{name}");
    workspace.run_command(&format!(
        "certificate request --dir {directory} --output request"
    ));
    let command = format!("operator enrol {name} --request request --output reply");
    let output = workspace.run_command(&add_config(&command));
    output.split_once(" as ").unwrap().1.to_owned()
}

#[test]
fn outdated_records_keep_the_id_and_the_slot_of_a_forgotten_operator() {
    let workspace = start_cluster();
    let records = fs::read(workspace.get_path(RECORDS_FILE)).unwrap();
    let restore_records = || fs::write(workspace.get_path(RECORDS_FILE), &records).unwrap();
    for (old, new) in [("op2", "omega"), ("omega", "zeta")] {
        workspace.run_command(&format!("dev add-operator --dir cluster --name {new}"));
        workspace.run_command(&add_config(&format!("operator replace {old} --with {new}")));
        let subject = enrol_operator(&workspace, new);
        restore_records();
        workspace.run_command("certificate request --dir other --output request");
        let command = format!("operator enrol {new} --request request --output reply");
        workspace.assert_failure(&add_config(&command), "--new-key");
        assert_eq!(enrol_operator(&workspace, new), subject);
        let command = add_config(&format!("operator replace op3 --with {new}"));
        workspace.assert_failure(&command, "slot 2");
        restore_records();
    }
}

#[test]
fn key_revocation_counts_a_host_that_the_command_cannot_reach() {
    let workspace = start_cluster();
    let wait_for_voters = |expected: usize| {
        wait_until("the voters", || {
            let status = workspace.get_status(ADMIN_CONFIG);
            let replicas = status["catalog"]["replicas"].as_array().unwrap().iter();
            let voters: Vec<_> = replicas
                .filter(|replica| replica["is_voter"] == true)
                .collect();
            voters.len() == expected && voters.iter().all(|replica| replica["is_up"] == true)
        })
    };
    wait_for_voters(5);
    for host in 0..2 {
        workspace.run_command(&add_config(&format!("revoke catalog {host}")));
        wait_for_voters(4 - host);
    }
    let leader = workspace.get_status(ADMIN_CONFIG)["catalog"]["leader"].clone();
    let host = if leader == 2 { 3 } else { 2 };
    let read_file = |name: &str| fs::read_to_string(workspace.get_path(name)).unwrap();
    let config = read_file(&format!("cluster/catalog{host}/config.toml"));
    let config: toml::Table = config.parse().unwrap();
    let address = config["catalog"]["listen_address"].as_str().unwrap();
    let unserved = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let text =
        read_file(ADMIN_CONFIG).replace(address, &unserved.local_addr().unwrap().to_string());
    fs::write(workspace.get_path(ADMIN_CONFIG), text).unwrap();
    let command = format!("revoke key cluster/catalog{host}/credentials/certificates.pem");
    workspace.assert_failure(&add_config(&command), "only 2 of 5");
}
