//! A cluster deployed with the production commands only.

use crate::support::{Workspace, wait_until};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::process::{Child, Stdio};
use tokio::net::TcpSocket;

const ADMIN_CONFIG: &str = "trust/admin.toml";

struct Deployment {
    children: Vec<Child>,
    /// Bound and not listening: they reserve their ports, which a server can still bind.
    sockets: Vec<TcpSocket>,
    catalog_addresses: Vec<String>,
    workspace: Workspace,
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for child in &mut self.children {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }
}

impl Deployment {
    fn reserve_address(&mut self) -> String {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket
            .bind(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))
            .unwrap();
        let address = socket.local_addr().unwrap();
        self.sockets.push(socket);
        address.to_string()
    }

    fn write_config(&self, name: &str, section: &str) {
        let addresses = self.catalog_addresses.iter().enumerate();
        let addresses: String = addresses
            .map(|(host, address)| format!("{host} = '{address}'\n"))
            .collect();
        let config = format!(
            "credentials_dir = '{name}-keys'\n\
             [runtime]\nforeground_thread_count = 2\nbackground_thread_count = 1\n\
             [catalog_addresses]\n{addresses}{section}"
        );
        fs::write(self.workspace.get_path(&format!("{name}.toml")), config).unwrap();
    }

    fn start_server(&mut self, role: &str, name: &str) {
        let mut command = self
            .workspace
            .build_command(&format!("{role} --config {name}.toml"));
        self.children
            .push(command.stderr(Stdio::null()).spawn().unwrap());
    }

    fn deploy_catalog(&mut self) {
        self.catalog_addresses = (0..5).map(|_| self.reserve_address()).collect();
        let addresses = self.catalog_addresses.clone();
        self.workspace.run_command(&format!(
            "trust init --dir trust --catalog {}",
            addresses.join(",")
        ));
        for (host, address) in addresses.iter().enumerate() {
            let name = format!("catalog{host}");
            self.write_config(
                &name,
                &format!("[catalog]\ndata_dir = '{name}'\nlisten_address = '{address}'"),
            );
            for command in [
                format!("certificate request --dir {name}-keys --output request"),
                format!(
                    "certificate issue catalog {host} --authority trust/root --request request --output reply"
                ),
                format!("certificate install reply --dir {name}-keys"),
                format!("catalog init --config {name}.toml"),
            ] {
                self.workspace.run_command(&command);
            }
            self.start_server("catalog", &name);
        }
    }

    fn deploy_operator(&mut self, slot: u8) {
        let (name, address) = (format!("op{slot}"), self.reserve_address());
        let enrol_command = format!(
            "operator enrol {name} --slot {slot} --request request --output reply --config {ADMIN_CONFIG}"
        );
        for command in [
            &format!("certificate request --dir {name}-authority --output request"),
            &enrol_command,
            // The second enrolment renews the certificate.
            &enrol_command,
            &format!("certificate install reply --dir {name}-authority"),
            &format!("certificate issue node 0 --authority {name}-authority --dir {name}-keys"),
        ] {
            self.workspace.run_command(command);
        }
        self.write_config(
            &name,
            &format!("[node]\ndata_dir = '{name}'\nlisten_address = '{address}'\nhost = '{name}'"),
        );
        self.start_server("node", &name);
    }
}

#[test]
fn production_commands_give_a_writable_cluster() {
    let mut deployment = Deployment {
        children: Vec::new(),
        sockets: Vec::new(),
        catalog_addresses: Vec::new(),
        workspace: Workspace::new(),
    };
    deployment.deploy_catalog();
    (0..6).for_each(|slot| deployment.deploy_operator(slot));
    let workspace = &deployment.workspace;
    wait_until("six nodes", || {
        workspace.get_status(ADMIN_CONFIG)["nodes"]
            .as_array()
            .unwrap()
            .len()
            == 6
    });
    assert_eq!(workspace.get_status(ADMIN_CONFIG)["writable"], false);
    workspace.run_command(&format!("trust place-groups --config {ADMIN_CONFIG}"));
    wait_until("writable", || {
        workspace.get_status(ADMIN_CONFIG)["writable"] == true
    });

    let command = format!(
        "operator enrol other --slot 2 --request request --output reply --config {ADMIN_CONFIG}"
    );
    workspace.assert_failure(&command, "slot 2 belongs to operator \"op2\"");
}
