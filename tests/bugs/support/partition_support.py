"""Cuts selected processes off from one catalog replica."""

import subprocess

from harness import Cluster
from known_support import set_filter_rules

GROUP_ID = 61000
SETTINGS = {"runtime.foreground_thread_count": 2, "runtime.background_thread_count": 2}


class GroupCluster(Cluster):
    def start_process(self, name):
        """A restarted process has GROUP_ID, by which nft recognizes its sockets."""
        with open(self.processes[name]["log_file"], "ab") as log:
            command = self.processes[name]["command"]
            self.pids[name] = subprocess.Popen(command, stdout=log, stderr=log, group=GROUP_ID).pid

    def drop_packets(self, replica):
        port = self.processes[replica]["listen_address"].rsplit(":", 1)[1]
        set_filter_rules([f"meta skgid {GROUP_ID} tcp dport {port} drop"])
