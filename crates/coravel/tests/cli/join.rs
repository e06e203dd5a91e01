//! Clusters that issuers and join tokens deploy. Each machine is a `--root` directory with a
//! loopback address of its own.

use crate::support::{Workspace, wait_until};
use coravel_issuance::{IssuerClient, IssuerRequest, JoinToken};
use coravel_pki::{Authority, Credentials, PrivateKeys, directory};
use coravel_s3_client::{S3Client, S3Config};
use coravel_types::PublicKey;
use rustix::process::{Pid, Signal, kill_process};
use std::cell::RefCell;
use std::fs;
use std::path::Path;
use std::process::{Child, Stdio};
use std::time::{Duration, SystemTime};

const ADMIN_CONFIG: &str = "trust/keys/admin.toml";
const CATALOG_COUNT: usize = 3;
const THREADS: &str =
    "--set runtime.foreground_thread_count=2 --set runtime.background_thread_count=1";

struct Deployment {
    workspace: Workspace,
    /// The first three bytes of every address, so that concurrent tests share no port.
    network: String,
    machines: RefCell<Vec<String>>,
    catalog_hosts: RefCell<Vec<Child>>,
    /// `issuer.validity`.
    validity: &'static str,
}

impl Drop for Deployment {
    fn drop(&mut self) {
        while !self.catalog_hosts.get_mut().is_empty() {
            self.kill_catalog_host();
        }
        for machine in self.machines.take() {
            let run_directory = self.workspace.get_path(&format!("{machine}/run"));
            for entry in fs::read_dir(run_directory).into_iter().flatten().flatten() {
                self.kill_recorded_process(&entry.path());
            }
        }
    }
}

impl Deployment {
    /// Starts the catalog, whose hosts are certified manually.
    fn start(validity: &'static str) -> Self {
        let deployment = Self {
            workspace: Workspace::new(),
            network: format!(
                "127.{}.{}",
                rand::random_range(1..255),
                rand::random::<u8>()
            ),
            machines: RefCell::default(),
            catalog_hosts: RefCell::default(),
            validity,
        };
        let catalogs = deployment.list_catalogs();
        deployment.run_command(&format!("trust init --dir trust/keys --catalog {catalogs}"));
        (0..CATALOG_COUNT).for_each(|host| deployment.start_catalog_host(host));
        deployment
    }

    fn start_catalog_host(&self, host: usize) {
        let machine = format!("catalog{host}");
        self.run_command(&format!(
            "certificate issue catalog {host} --authority trust/keys/root --dir {machine}/keys"
        ));
        let admin_config = fs::read_to_string(self.workspace.get_path(ADMIN_CONFIG)).unwrap();
        let addresses = &admin_config[admin_config.find("[catalog_addresses]").unwrap()..];
        let config = format!(
            "credentials_dir = 'keys'\n{addresses}\n\
             [runtime]\nforeground_thread_count = 2\nbackground_thread_count = 1\n\
             [catalog]\ndata_dir = 'data'\nlisten_address = '{}:6100'",
            self.get_address(&machine)
        );
        let path = self.workspace.get_path(&format!("{machine}/catalog.toml"));
        fs::write(&path, config).unwrap();
        self.run_command(&format!("catalog init --config {machine}/catalog.toml"));
        let mut command = self.workspace.build_command("catalog --config");
        let child = command.arg(path).stderr(Stdio::null()).spawn().unwrap();
        self.catalog_hosts.borrow_mut().push(child);
    }

    fn kill_catalog_host(&self) {
        let mut child = self.catalog_hosts.borrow_mut().pop().unwrap();
        child.kill().and_then(|()| child.wait()).unwrap();
    }

    fn run_command(&self, arguments: &str) -> String {
        self.workspace.run_command(arguments)
    }

    fn run_admin_command(&self, arguments: &str) -> String {
        self.run_command(&format!("{arguments} --config {ADMIN_CONFIG}"))
    }

    fn get_address(&self, machine: &str) -> String {
        let mut machines = self.machines.borrow_mut();
        if !machines.iter().any(|name| name == machine) {
            machines.push(machine.to_owned());
        }
        let index = machines.iter().position(|name| name == machine).unwrap();
        format!("{}.{}", self.network, index + 1)
    }

    fn list_catalogs(&self) -> String {
        let hosts = (0..CATALOG_COUNT).map(|host| self.get_address(&format!("catalog{host}")));
        Vec::from_iter(hosts.map(|host| format!("{host}:6100"))).join(",")
    }

    fn build_options(&self, machine: &str) -> String {
        let address = self.get_address(machine);
        format!("--root {machine} --listen {address}:6100 --metrics {address}:6200 {THREADS}")
    }

    fn start_issuer(&self, party: &str) {
        let catalogs = self.list_catalogs();
        let (address, validity) = (self.get_address(party), self.validity);
        self.run_command(&format!(
            "issuer init --root {party} --authority {party}/keys --address {address}:6100 \
             --catalog {catalogs} \
             --set issuer.listen_address={address}:6100 --set metrics_address={address}:6200 \
             --set issuer.validity={validity}"
        ));
    }

    /// `enrol_command` is `operator enrol NAME ...` or `hospital enrol NAME`.
    fn enrol_party(&self, party: &str, enrol_command: &str) {
        self.run_command(&format!(
            "certificate request --dir {party}/keys --output request"
        ));
        self.run_admin_command(&format!("{enrol_command} --request request --output reply"));
        self.run_command(&format!("certificate install reply --dir {party}/keys"));
        self.start_issuer(party);
    }

    fn create_tokens(&self, party: &str, options: &str) -> Vec<String> {
        let command = format!("issuer token {options} --config {party}/etc/coravel/issuer.toml");
        Vec::from_iter(self.run_command(&command).lines().map(str::to_owned))
    }

    fn create_token(&self, party: &str) -> String {
        self.create_tokens(party, "--count 1").remove(0)
    }

    /// Creates the mount points, and returns their option.
    fn create_disks(&self, machine: &str, names: &[&str]) -> String {
        let paths = Vec::from_iter(names.iter().map(|name| format!("{machine}/disks/{name}")));
        paths
            .iter()
            .for_each(|path| fs::create_dir_all(self.workspace.get_path(path)).unwrap());
        format!("--disk {}", paths.join(" "))
    }

    fn build_join(&self, token: &str, machine: &str, disks: &[&str]) -> String {
        let (address, options) = (self.get_address(machine), self.build_options(machine));
        let disks = self.create_disks(machine, disks);
        format!("join {token} --address {address} {options} --set node.reserve_bytes=0 {disks}")
    }

    fn build_disk_addition(&self, machine: &str, disk: &str) -> String {
        format!(
            "join --root {machine} {}",
            self.create_disks(machine, &[disk])
        )
    }

    fn wait_for_up_nodes(&self, expected_count: usize) {
        wait_until("the nodes", || {
            let status = self.workspace.get_status(ADMIN_CONFIG);
            let nodes = status["nodes"].as_array().unwrap().iter();
            nodes.filter(|node| !node["disk_health"].is_null()).count() == expected_count
        });
    }

    fn load_credentials(&self, machine: &str, service: &str) -> Credentials {
        let path = format!("{machine}/etc/coravel/{service}");
        Credentials::load(&self.workspace.get_path(&path)).unwrap()
    }

    fn read_expiry(&self, machine: &str, service: &str) -> SystemTime {
        let path = self
            .workspace
            .get_path(&format!("{machine}/etc/coravel/{service}"));
        directory::load_certificates(&path).unwrap().get_expiry()
    }

    fn kill_service(&self, machine: &str, service: &str) {
        let path = format!("{machine}/run/coravel-{service}.pid");
        self.kill_recorded_process(&self.workspace.get_path(&path));
    }

    fn kill_recorded_process(&self, pid_file: &Path) {
        let pid: i32 = fs::read_to_string(pid_file)
            .unwrap()
            .trim()
            .parse()
            .unwrap();
        let directory = self.workspace.get_path("").display().to_string();
        let command_line = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        if command_line.contains(&directory) {
            kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
            // The threads of a dying process still hold its sockets.
            wait_until("the exit", || {
                let status = fs::read_to_string(format!("/proc/{pid}/status"));
                status.map_or(true, |status| {
                    status.contains("State:\tZ") && status.contains("Threads:\t1\n")
                })
            });
        }
    }

    /// Returns the error of a renewal with `credentials` at the issuer of `party`.
    async fn get_renewal_error(&self, party: &str, credentials: &Credentials) -> String {
        let address = format!("{}:6100", self.get_address(party));
        let client = IssuerClient::from_credentials(&address, credentials).unwrap();
        client
            .renew_certificate(credentials)
            .await
            .unwrap_err()
            .to_string()
    }
}

#[tokio::test]
async fn joined_cluster_serves_beyond_the_expiry_of_its_first_certificates() {
    let deployment = Deployment::start("24s");
    for slot in 0..6 {
        let party = format!("op{slot}");
        deployment.enrol_party(&party, &format!("operator enrol {party} --slot {slot}"));
        let token = deployment.create_token(&party);
        deployment.run_command(&deployment.build_join(&token, &format!("store{slot}"), &["a"]));
    }
    deployment.run_command(&deployment.build_disk_addition("store0", "b"));
    deployment.wait_for_up_nodes(7);
    deployment.run_admin_command("trust place-groups");

    deployment.enrol_party("north", "hospital enrol north");
    let token = deployment.create_tokens("north", "--index 3").remove(0);
    let join = format!("join {token} {}", deployment.build_options("gateway"));
    deployment.workspace.assert_failure(&join, "--keyring");
    deployment.run_command("keyring create --file keyring");
    deployment.run_command("keyring backup --file keyring --output backup --allow-local-copy");
    let join = format!("{join} --keyring backup");
    deployment
        .workspace
        .assert_failure(&join, "--s3-certificate");
    deployment.workspace.assert_failure(
        &format!("{join} --s3-certificate backup --s3-key backup"),
        "no PEM block CERTIFICATE",
    );
    deployment.run_command(&format!("{join} --plain-http"));
    let processes = [("gateway", "gateway"), ("store0", "node-b")];
    let first_expiry = deployment.read_expiry("gateway", "gateway");

    let output = deployment.run_command(
        "access-key create --read * --write * --config gateway/etc/coravel/gateway.toml",
    );
    let key: serde_json::Value = serde_json::from_str(&output).unwrap();
    let config = S3Config {
        endpoint: format!("http://{}:6100", deployment.get_address("gateway")),
        access_key: key["access_key"].as_str().unwrap().to_owned(),
        secret_key: key["secret_key"].as_str().unwrap().to_owned(),
        region: "us-east-1".to_owned(),
        ca_file: None,
    };
    let client = S3Client::new(&config, "scans").unwrap();
    let deadline = SystemTime::now() + Duration::from_secs(60);
    while let Err(error) = client.create_bucket().await {
        assert!(SystemTime::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    while SystemTime::now() < first_expiry + Duration::from_secs(3) {
        let body = format!("{:?}", SystemTime::now());
        client.put_object("key", body.clone()).await.unwrap();
        assert_eq!(client.get_object("key").await.unwrap(), body);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for (machine, service) in processes {
        assert!(deployment.read_expiry(machine, service) > first_expiry);
    }
    deployment.wait_for_up_nodes(7);
}

#[test]
fn token_admits_one_machine_and_only_to_its_own_issuer() {
    let deployment = Deployment::start("1year");
    let workspace = &deployment.workspace;
    deployment.enrol_party("alpha", "operator enrol alpha --slot 0");
    deployment.run_command("certificate issue node 1 --authority alpha/keys --dir manual");
    let cancelled = deployment.create_token("alpha");
    deployment.run_command("issuer cancel-tokens --config alpha/etc/coravel/issuer.toml");
    let token = deployment.create_token("alpha");

    // None of these consumes the token.
    let join = deployment.build_join(&token, "first", &["a", "b"]);
    for (suffix, expected) in [
        (" first/disks/missing", "No such file"),
        (" first/disks/a", "another disk has the name"),
        (" --set node.unknown=1", "unknown field"),
        (" --plain-http", "only a gateway takes"),
    ] {
        workspace.assert_failure(&format!("{join}{suffix}"), expected);
    }
    workspace.assert_failure(&join.replace(&token, &token[..60]), "truncated");
    let mut altered: JoinToken = token.parse().unwrap();
    altered.authority_key = PublicKey([7; 32]);
    for expected in ["does not have the authority's key", "join with a new token"] {
        workspace.assert_failure(&join.replace(&token, &altered.to_string()), expected);
    }
    let expired = deployment.create_tokens("alpha", "--lifetime 0s").remove(0);
    for invalid in [expired, cancelled] {
        workspace.assert_failure(&join.replace(&token, &invalid), "has expired");
    }

    let root_issuer = "issuer init --root trust --authority trust/keys/root --address a:1";
    workspace.assert_failure(&format!("{root_issuer} --catalog a:2"), "stays offline");

    // As PowerShell saves it.
    let code_units = format!("\u{feff}{token}\r\n");
    let bytes = Vec::from_iter(code_units.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(workspace.get_path("token.txt"), bytes).unwrap();
    let output = deployment.run_command(&join.replace(&token, "--token-file token.txt"));
    assert!(output.contains("node-a as node 0.0") && output.contains("node-b as node 0.2"));
    deployment.kill_service("alpha", "issuer");
    deployment.start_issuer("alpha");
    let output = deployment.run_command(&join);
    assert!(output.contains("node-b as node 0.2") && output.contains("already running"));
    let expected = "the token has been used";
    workspace.assert_failure(&deployment.build_join(&token, "second", &["a"]), expected);
    workspace.assert_failure(&deployment.build_join(&token, "first", &["c"]), expected);

    let token = deployment.create_token("alpha");
    let children = Vec::from_iter((0..8).map(|index| {
        let join = deployment.build_join(&token, &format!("racer{index}"), &["a"]);
        let mut command = workspace.build_command(&join);
        command
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    }));
    let statuses = children.into_iter().map(|mut child| child.wait().unwrap());
    assert_eq!(statuses.filter(|status| status.success()).count(), 1);
    deployment.wait_for_up_nodes(3);
    let machines = deployment.run_command("issuer list --config alpha/etc/coravel/issuer.toml");
    let expected = format!("{}: 0 2\n", deployment.get_address("first"));
    assert!(machines.starts_with(&expected), "{machines}");

    // With its records lost, the issuer still reuses no index and keeps each node's identity.
    fs::write(
        workspace.get_path("alpha/keys/machines.toml"),
        "format_version = 1",
    )
    .unwrap();
    let join = deployment.build_join(&deployment.create_token("alpha"), "first", &["b", "d", "e"]);
    let output = deployment.run_command(&join);
    assert!(output.contains("node-b as node 0.2") && output.contains("node-e as node 0.4"));

    deployment.kill_service("first", "node-e");
    fs::remove_dir_all(workspace.get_path("first/etc/coravel/node-e")).unwrap();
    let join = deployment.build_join(&deployment.create_token("alpha"), "first", &["e"]);
    workspace.assert_failure(&join, "has another node's data");
    let token = deployment.create_tokens("alpha", "--index 3").remove(0);
    let join = deployment.build_join(&token, "first", &["e"]);
    workspace.assert_failure(&join, "index 3 is in use");
    let tokens = deployment.create_tokens("alpha", "--index 4 --reuse-index");
    deployment.run_command(&deployment.build_join(&tokens[0], "first", &["e"]));
    deployment.wait_for_up_nodes(5);
}

#[test]
fn concurrently_added_disks_get_different_ports() {
    let deployment = Deployment::start("1year");
    deployment.enrol_party("alpha", "operator enrol alpha --slot 0");
    let token = deployment.create_token("alpha");
    deployment.run_command(&deployment.build_join(&token, "first", &["a"]));
    let disks = ["b", "c", "d", "e"];
    let children = disks.map(|disk| {
        let join = deployment.build_disk_addition("first", disk) + " --no-start";
        let mut command = deployment.workspace.build_command(&join);
        command.stdout(Stdio::null()).spawn().unwrap()
    });
    for mut child in children {
        assert!(child.wait().unwrap().success());
    }
    let addresses = std::collections::BTreeSet::from(disks.map(|disk| {
        let path = format!("first/etc/coravel/node-{disk}.toml");
        let text = fs::read_to_string(deployment.workspace.get_path(&path)).unwrap();
        text.parse::<toml::Table>().unwrap()["node"]["listen_address"].to_string()
    }));
    assert_eq!(addresses.len(), disks.len(), "{addresses:?}");
}

#[test]
fn gateway_index_is_certified_again_only_on_request() {
    let deployment = Deployment::start("1year");
    let workspace = &deployment.workspace;
    deployment.enrol_party("north", "hospital enrol north");
    deployment.run_command("keyring create --file keyring");
    deployment.run_command("keyring backup --file keyring --output backup --allow-local-copy");
    let build_join = |options: &str, machine: &str| {
        let token = deployment.create_tokens("north", options).remove(0);
        let options = deployment.build_options(machine);
        format!("join {token} {options} --keyring backup --plain-http")
    };
    let superseded_join = build_join("--index 1", "second");
    let join = build_join("--index 1", "first");
    workspace.assert_failure(&superseded_join, "has expired");
    deployment.run_command(&join);
    deployment.run_command("certificate issue gateway 5 --authority north/keys --dir manual");
    for (options, index) in [
        ("--index 1", 1),
        ("--index 0 --count 2", 1),
        ("--index 5", 5),
    ] {
        let command = format!("issuer token {options} --config north/etc/coravel/issuer.toml");
        workspace.assert_failure(&command, &format!("index {index} is in use"));
    }
    deployment.run_command(&join);

    // The records also lack a gateway that was certified before `issuer init`.
    wait_until("the gateway's record", || {
        let status = workspace.get_status(ADMIN_CONFIG);
        let mut releases = status["releases"].as_array().unwrap().iter();
        releases.any(|release| release["gateway_count"] == 1)
    });
    let records_path = workspace.get_path("north/keys/machines.toml");
    fs::write(records_path, "format_version = 1").unwrap();
    workspace.assert_failure(&build_join("--index 1", "second"), "index 1 is in use");
    deployment.run_command(&build_join("--index 1 --reuse-index", "first"));
    deployment.run_command(&build_join("--index 2", "second"));
}

#[tokio::test]
async fn revoked_expired_and_foreign_identities_obtain_no_certificate() {
    let deployment = Deployment::start("1year");
    let workspace = &deployment.workspace;
    deployment.enrol_party("alpha", "operator enrol alpha --slot 0");
    let join = deployment.build_join(&deployment.create_token("alpha"), "store", &["a", "b", "c"]);
    deployment.run_command(&join);
    let [first, second, third] =
        ["node-a", "node-b", "node-c"].map(|name| deployment.load_credentials("store", name));
    let address = format!("{}:6100", deployment.get_address("alpha"));
    let client = IssuerClient::from_credentials(&address, &first).unwrap();
    client.renew_certificate(&first).await.unwrap();
    let other_key = PrivateKeys::generate().unwrap().create_signing_request();
    let signing_request = other_key.unwrap().to_pem();
    let request = IssuerRequest::Renew { signing_request };
    let error = client.send_request(&request).await.err().unwrap();
    assert!(error.to_string().contains("or for its key"), "{error}");

    deployment.run_admin_command("revoke node alpha.0 --force");
    deployment.run_admin_command("revoke key store/etc/coravel/node-b/certificates.pem --force");
    for credentials in [&first, &second] {
        let error = deployment.get_renewal_error("alpha", credentials).await;
        assert!(error.contains("is revoked"), "{error}");
    }
    workspace.assert_failure(&join, "is revoked");
    let addition = deployment.build_disk_addition("store", "d");
    workspace.assert_failure(&format!("{addition} --like a"), "is revoked");
    assert!(
        deployment
            .run_command(&addition)
            .contains("node-d as node 0.3")
    );

    deployment.kill_service("store", "node-c");
    deployment.run_command(
        "certificate issue node 2 --authority alpha/keys --dir store/etc/coravel/node-c --validity 6s",
    );
    let expiring = deployment.load_credentials("store", "node-c");
    wait_until("the expiry", || {
        SystemTime::now() > expiring.get_expiry() + Duration::from_secs(1)
    });
    let error = deployment.get_renewal_error("alpha", &expiring).await;
    assert!(error.contains("needs a new token"), "{error}");
    let join = deployment.build_join(&deployment.create_token("alpha"), "store", &["c"]);
    assert!(deployment.run_command(&join).contains("node-c as node 0.2"));

    // A certificate from another key of the same operator, as from a replaced one.
    let root = Authority::load(&workspace.get_path("trust/keys/root")).unwrap();
    let subject = Authority::load(&workspace.get_path("alpha/keys"))
        .unwrap()
        .get_subject();
    let earlier_authority = root.issue_authority(subject).unwrap();
    let forged = earlier_authority
        .issue_credentials(third.get_identity())
        .unwrap();
    let client = IssuerClient::new(&address, third.get_issuer_key().unwrap(), Some(&forged));
    let error = client
        .unwrap()
        .renew_certificate(&forged)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("does not serve"), "{error}");

    deployment.kill_catalog_host();
    deployment.kill_catalog_host();
    let error = deployment.get_renewal_error("alpha", &third).await;
    assert!(error.contains("cannot read the revocations"), "{error}");
}
