//! Commands that need no running cluster.

use crate::support::Workspace;
use std::fs;
use std::os::unix::fs::PermissionsExt;

#[test]
fn configuration_error_names_file_key_and_value() {
    let workspace = Workspace::new();
    let config = "credentials_dir = 'keys'\ncatalog_addresses = { 0 = '127.0.0.1:1' }\n\
                  [node]\ndata_dir = 'data'\nlisten_address = 'nowhere'\n";
    fs::write(workspace.get_path("node.toml"), config).unwrap();
    let expected = "node.toml: node.listen_address = \"nowhere\": invalid socket address";
    workspace.assert_failure("node --config node.toml", expected);
    workspace.assert_failure("gateway --config node.toml", "expected a [gateway] section");
    workspace.assert_failure("catalog --config absent.toml", "absent.toml: No such file");

    let config = config.replace(
        "'nowhere'",
        "'127.0.0.1:0'\nadvertised_address = 'localhost'",
    );
    fs::write(workspace.get_path("node.toml"), config).unwrap();
    let expected = "node.advertised_address = \"localhost\": expected HOST:PORT";
    workspace.assert_failure("node --config node.toml", expected);
}

#[test]
fn unknown_override_creates_nothing() {
    let workspace = Workspace::new();
    let command = "dev up --dir cluster --detach --set node.repair.absent=1";
    workspace.assert_failure(command, "node.repair.absent = 1: unknown field");
    assert!(!workspace.get_path("cluster").exists());
}

#[test]
fn keyring_commands_never_lose_a_key() {
    let workspace = Workspace::new();
    workspace.run_command("keyring create --file keyring");
    workspace.assert_failure("keyring create --file keyring", "already exists");
    workspace.run_command("keyring backup --file keyring --allow-local-copy --output old");
    let output = workspace.run_command("keyring add-key --file keyring");
    let id = output.split(' ').nth(2).unwrap();
    let activate_command =
        format!("keyring activate-key {id} --file keyring --allow-local-copy --backup");
    workspace.assert_failure(&format!("{activate_command} old"), "lacks a key");
    workspace.assert_failure(&format!("{activate_command} keyring"), "the keyring itself");
    workspace.run_command("keyring restore --file keyring --from old");
    workspace.run_command("keyring create --file other");
    workspace.assert_failure("keyring restore --file keyring --from other", "not copies");
    workspace.run_command("keyring backup --file keyring --allow-local-copy --output new");
    workspace.run_command("keyring restore --file restored --from new");

    let read_file = |name| fs::read(workspace.get_path(name)).unwrap();
    assert_eq!(read_file("restored"), read_file("keyring"));
    assert!(
        workspace
            .run_command("keyring list --file restored")
            .contains(&format!("key {id},"))
    );
    let permissions = fs::metadata(workspace.get_path("new"))
        .unwrap()
        .permissions();
    assert_eq!(permissions.mode() & 0o777, 0o600);
}

#[test]
fn authorities_issue_only_their_own_leaves() {
    let workspace = Workspace::new();
    workspace.run_command("trust init --dir trust --catalog 127.0.0.1:1");
    workspace.assert_failure(
        "trust init --dir trust --catalog 127.0.0.1:1",
        "already holds",
    );
    workspace.run_command("certificate request --dir north --output north.csr");
    workspace.run_command(
        "hospital enrol north --request north.csr --output north.pem --config trust/admin.toml",
    );
    workspace.run_command("certificate install north.pem --dir north");

    // The ID of hospital "north" is 27585, from a hash of its name.
    let issued = workspace.run_command("certificate issue gateway 4 --authority north --dir keys");
    assert!(issued.starts_with("gateway 27585.4 of cluster"), "{issued}");
    workspace.assert_failure(
        "certificate issue node 4 --authority north --dir other",
        "is hospital 27585",
    );
    let command = "certificate issue gateway 5 --authority north --dir keys";
    workspace.assert_failure(command, "expected a certificate for gateway 27585.4");
}

#[test]
fn completions_list_subcommands() {
    assert!(
        Workspace::new()
            .run_command("completions bash")
            .contains("add-operator")
    );
}

#[test]
fn outputs_replace_no_key_backup_or_record() {
    let workspace = Workspace::new();
    let admin = "--config trust/admin.toml";
    let commands = [
        "certificate request --dir north --output".to_owned(),
        "certificate issue admin --authority trust/root --request request --output".to_owned(),
        format!("hospital enrol north --request request {admin} --output"),
        format!("operator enrol alpha --request request {admin} --output"),
        format!("catalog backup {admin} --output"),
        "bench rebuild --timeline".to_owned(),
    ];
    workspace.run_command("trust init --dir trust --catalog 127.0.0.1:1");
    workspace.run_command("keyring create --file keyring");
    workspace.run_command("keyring backup --file keyring --allow-local-copy --output backup");
    // A renewal repeats the commands with the same files.
    for _ in 0..2 {
        workspace.run_command(&format!("{} request", commands[0]));
        workspace.run_command(&format!("{} answer", commands[1]));
    }
    let names = [
        "keyring",
        "backup",
        "north/key.pem",
        "trust/root/key.pem",
        "trust/root/certificates.pem",
        "trust/root/records.toml",
    ];
    let read_files = || names.map(|name| fs::read(workspace.get_path(name)).unwrap());
    let expected = read_files();
    for name in names {
        for command in &commands {
            let message = format!("{name} already exists");
            workspace.assert_failure(&format!("{command} {name}"), &message);
        }
    }
    let command = "keyring backup --file keyring --allow-local-copy --output trust/root/key.pem";
    workspace.assert_failure(command, "is invalid");
    assert_eq!(read_files(), expected);
}

#[test]
fn gateway_needs_a_keyring_backup_and_never_appends_to_the_keyring() {
    let workspace = Workspace::new();
    for command in [
        "trust init --dir trust --catalog 127.0.0.1:1",
        "certificate request --dir north --output request",
        "hospital enrol north --request request --output answer --config trust/admin.toml",
        "certificate install answer --dir north",
        "certificate issue gateway 0 --authority north --dir keys",
        "keyring create --file keyring",
        "keyring add-key --file keyring",
    ] {
        workspace.run_command(command);
    }
    let config = "credentials_dir = 'keys'\ncatalog_addresses = { 0 = '127.0.0.1:1' }\n[gateway]\n\
                  listen_address = '127.0.0.1:0'\nkeyring_file = 'keyring'\naudit_log_file = 'keyring'";
    fs::write(workspace.get_path("gateway.toml"), config).unwrap();
    let command = "keyring backup --file keyring --output ./keyring";
    workspace.assert_failure(command, "the keyring itself");
    workspace.assert_failure("gateway --config gateway.toml", "never been backed up");

    workspace.run_command("keyring backup --file keyring --allow-local-copy --output backup");
    workspace.assert_failure("gateway --config gateway.toml", "other content than JSON");
    let read_file = |name| fs::read_to_string(workspace.get_path(name)).unwrap();
    assert_eq!(read_file("keyring"), read_file("backup"));
    assert!(read_file("keyring").contains("format_version = 1\n"));
}

#[test]
fn keyring_copy_on_its_own_file_system_or_a_tmpfs_is_no_backup() {
    let workspace = Workspace::new();
    let [volatile, durable] = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")]
        .map(|parent| tempfile::tempdir_in(parent).unwrap());
    let [volatile, durable] = [&volatile, &durable].map(|directory| directory.path().display());
    let back_up =
        |file: &str, output: &str| format!("keyring backup --file {file} --output {output}");
    let (first, second) = (format!("{volatile}/first"), format!("{durable}/second"));
    for file in [&first, &second] {
        workspace.run_command(&format!("keyring create --file {file}"));
        workspace.assert_failure(&back_up(file, &format!("{file}.copy")), "same file system");
        assert!(fs::read_to_string(file).unwrap().contains("unbacked"));
    }
    workspace.assert_failure(&back_up(&second, &format!("{volatile}/copy")), "tmpfs");
    workspace.run_command(&back_up(&first, &format!("{durable}/backup")));
    assert!(!fs::read_to_string(&first).unwrap().contains("unbacked"));

    let output = workspace.run_command(&format!("keyring add-key --file {first}"));
    let id = output.split(' ').nth(2).unwrap();
    fs::copy(&first, format!("{first}.copy")).unwrap();
    let command = format!("keyring activate-key {id} --file {first} --backup {first}.copy");
    workspace.assert_failure(&command, "same file system");
}
