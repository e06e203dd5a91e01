//! Loads the state machine with objects and measures it at that size.
//!
//! `cargo bench -p coravel-catalog-state -- --directory DIR --object-count 33000000`

#[path = "../tests/state_machine/fixture.rs"]
mod fixture;

use clap::Parser;
use coravel_catalog_controller::*;
use coravel_catalog_state::*;
use coravel_protocol::command::{Operation, Precondition};
use coravel_protocol::query::*;
use coravel_types::*;
use fixture::*;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const GROUP_COUNT: u16 = 16_384;
const NODES_PER_OPERATOR: u32 = 166;
const GATEWAY_COUNT: u32 = 40;
const CACHE_SIZE_BYTES: usize = 1 << 30;
/// Commands per transaction while loading. Each load batch has new leases.
const LOAD_BATCH_SIZE: usize = 100_000;
/// To load faster, this many consecutive objects share one range of keys and one of groups. The
/// measured commits use all keys and all groups.
const OBJECTS_PER_RANGE: u64 = 2_000;
const GROUPS_PER_RANGE: u16 = 128;
const MEASURED_COMMAND_COUNT: usize = 30_000;
/// A replica makes its state durable about this often.
const FLUSH_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Arguments {
    /// Receives a temporary directory for the database.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[arg(long, default_value_t = 200_000)]
    object_count: u64,
    /// Stops loading after this many seconds.
    #[arg(long)]
    max_load_seconds: Option<u64>,
    /// Stops loading when the database has this size.
    #[arg(long, default_value_t = 39_000_000_000)]
    max_size_bytes: u64,
    #[arg(long, value_enum, default_value_t = Layout::Put)]
    layout: Layout,
    /// Only exports the snapshot. An import needs space for a second database.
    #[arg(long)]
    skip_import: bool,
    /// Commits to this database, then exits without closing it.
    #[arg(long, hide = true)]
    crash_after_commit: Option<PathBuf>,
    /// Passed by Cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Layout {
    /// 60 MB in one PUT of 4 segments.
    Put,
    /// 60 MB in 8 parts and a final segment: 10 commits.
    Multipart,
    /// 0.3 MB in one PUT of 1 segment.
    Small,
}

impl Layout {
    fn get_segment_count(self) -> usize {
        match self {
            Self::Put => 4,
            Self::Multipart => 9,
            Self::Small => 1,
        }
    }
}

struct Workload {
    catalog: Catalog,
    writers: Vec<Writer>,
    random: StdRng,
    layout: Layout,
    object_count: u64,
    /// Objects created by `load_objects`, once it has returned.
    loaded_count: Option<u64>,
}

/// Returns a key of 64 bytes, at a random position in the key range of object `neighbor_number`.
fn build_key(neighbor_number: u64, number: u64) -> String {
    let [range, position] = [neighbor_number / OBJECTS_PER_RANGE, number]
        .map(|value| blake3::hash(&value.to_be_bytes()).to_hex());
    format!("{}/{}.dcm", &range[..29], &position[..30])
}

impl Workload {
    fn rotate_leases(&mut self) {
        for writer in std::mem::take(&mut self.writers) {
            self.catalog.close_lease(&writer);
        }
        let through_unix_ms = self.catalog.unix_ms;
        for index in 0..GATEWAY_COUNT {
            // Forty of these remove the outcomes of one load batch.
            self.catalog
                .apply_internal(InternalCommand::Trim { through_unix_ms })
                .unwrap();
            let writer = self.catalog.open_lease(GatewayId { index, ..GATEWAY });
            self.writers.push(writer);
        }
    }

    fn build_operations(&mut self, writer_index: usize, map: &ClusterMap) -> Vec<Operation> {
        let number = self.object_count;
        let (neighbor_number, group_range) = match self.loaded_count {
            Some(loaded_count) => (self.random.random_range(0..loaded_count), 0..GROUP_COUNT),
            None => {
                let first = number / OBJECTS_PER_RANGE * u64::from(GROUPS_PER_RANGE);
                let first = (first % u64::from(GROUP_COUNT)) as u16;
                (number, first..first + GROUPS_PER_RANGE)
            }
        };
        let key = build_key(neighbor_number, number);
        let upload = UploadId(u128::from(number).to_be_bytes());
        self.object_count += 1;
        let mut build_manifest = |segment_count: usize, data_size: u32| {
            let groups: Vec<_> = (0..segment_count)
                .map(|_| self.random.random_range(group_range.clone()))
                .collect();
            self.writers[writer_index].build_manifest(map, &groups, data_size)
        };
        let object = match self.layout {
            Layout::Put => Some(build_manifest(4, 15_000_000)),
            Layout::Small => Some(build_manifest(1, 300_000)),
            Layout::Multipart => None,
        };
        if let Some(object) = object {
            return vec![build_put(&key, &object, Precondition::None)];
        }
        let parts: Vec<_> = (1..=8)
            .map(|number| (number, build_manifest(1, 7_500_000)))
            .collect();
        let mut operations = vec![build_create_upload(&key, upload)];
        operations.extend(parts.iter().map(|part| build_put_part(&key, upload, part)));
        operations.push(build_complete(&key, upload, &parts, &build_manifest(1, 0)));
        operations
    }

    fn build_commands(&mut self, min_count: usize) -> Vec<LogCommand> {
        let (map, start) = (
            self.catalog.machine.get_map(),
            self.catalog.machine.get_position(),
        );
        let mut commands = Vec::new();
        while commands.len() < min_count {
            let writer_index = self.random.random_range(0..self.writers.len());
            for operation in self.build_operations(writer_index, &map) {
                let writer = &mut self.writers[writer_index];
                commands.push(LogCommand::Client {
                    caller: Identity::Gateway(writer.gateway),
                    command: writer.build_mutation(start, operation),
                    unix_ms: self.catalog.unix_ms,
                });
            }
        }
        commands
    }

    fn apply_commands(&self, commands: &[LogCommand], durability: Durability) {
        let outcomes = self
            .catalog
            .machine
            .apply_batch(commands, b"raft", durability);
        assert!(outcomes.unwrap().iter().all(Result::is_ok));
    }

    fn load_objects(&mut self, arguments: &Arguments, path: &Path) {
        let started_at = Instant::now();
        let timeout = Duration::from_secs(arguments.max_load_seconds.unwrap_or(u64::MAX));
        while self.object_count < arguments.object_count
            && started_at.elapsed() < timeout
            && get_allocated_size(path) < arguments.max_size_bytes
        {
            self.rotate_leases();
            let commands = self.build_commands(LOAD_BATCH_SIZE);
            self.apply_commands(&commands, Durability::Immediate);
            let (size, elapsed) = (get_allocated_size(path), started_at.elapsed());
            eprintln!("{} objects, {size} bytes, {elapsed:.0?}", self.object_count);
        }
        self.rotate_leases();
        self.loaded_count = Some(self.object_count);
        println!(
            "loaded {} objects in {:.0?}",
            self.object_count,
            started_at.elapsed()
        );
    }

    fn measure_commits(&mut self, batch_size: usize) {
        let commands = self.build_commands(MEASURED_COMMAND_COUNT);
        let started_at = Instant::now();
        let (mut flushed_at, mut longest_flush) = (started_at, Duration::ZERO);
        let mut batches = commands.chunks(batch_size).peekable();
        while let Some(batch) = batches.next() {
            self.apply_commands(batch, Durability::Deferred);
            if flushed_at.elapsed() > FLUSH_INTERVAL || batches.peek().is_none() {
                let flush_time = measure_time(|| self.apply_commands(&[], Durability::Immediate));
                (flushed_at, longest_flush) = (Instant::now(), longest_flush.max(flush_time));
            }
        }
        let rate = commands.len() as f64 / started_at.elapsed().as_secs_f64();
        println!(
            "{:?} in batches of {batch_size}: {rate:.0} commits/s, longest flush {longest_flush:.0?}",
            self.layout
        );
    }

    fn measure_lookups(&mut self) {
        let measure_lookup = |_| {
            let number = self.random.random_range(0..self.loaded_count.unwrap());
            let query = LookupObject {
                name: build_name(&build_key(number, number)),
                cached_version: None,
                max_segment_count: None,
                version: None,
            };
            measure_time(|| {
                let response = self.catalog.run_query(Identity::Gateway(GATEWAY), query);
                let segments = response.unwrap().manifest.unwrap().segments;
                assert_eq!(segments.len(), self.layout.get_segment_count());
            })
        };
        let mut times: Vec<_> = (0..100_000).map(measure_lookup).collect();
        times.sort();
        println!(
            "lookup: p50 {:.0?}, p99 {:.0?}",
            times[50_000], times[99_000]
        );
    }
}

fn measure_time(action: impl FnOnce()) -> Duration {
    let started_at = Instant::now();
    action();
    started_at.elapsed()
}

fn measure_replacement(catalog: &Catalog) {
    catalog.add_operator(6, None, NODES_PER_OPERATOR);
    let replace_time = measure_time(|| catalog.replace_operator(0, 6, 0).unwrap());
    let (node, position) = (build_node_id(6, 0), catalog.machine.get_position());
    let groups = build_report(&catalog.machine.get_map(), node, position.index).groups;
    let measure_page = |complete_through: CommitIndex| {
        let cursor = IndexCursor {
            complete_through,
            partial: None,
        };
        let query = ListGroupChanges {
            incarnation: position.incarnation,
            cursors: groups.iter().map(|owned| (owned.group, cursor)).collect(),
            max_count: 1024,
        };
        measure_time(|| drop(catalog.run_query(Identity::Node(node), query).unwrap()))
    };
    println!(
        "ReplaceOperator {replace_time:.1?}, first page of 1,024 entries {:.1?}, idle poll {:.1?}",
        measure_page(CommitIndex(0)),
        measure_page(position.index)
    );
}

fn measure_monitor(machine: &StateMachine) {
    let (map, now, commit_index) = (
        machine.get_map(),
        Instant::now(),
        machine.get_position().index,
    );
    let mut monitor = Monitor::new(MonitorConfig::default(), machine, now).unwrap();
    let mut report_time = Duration::ZERO;
    for &node in map.nodes.keys() {
        let report = build_report(&map, node, commit_index);
        let stream = monitor.handle_stream_opened(node, now);
        report_time += measure_time(|| monitor.handle_report(machine, node, stream, report, now));
    }
    let status_time =
        measure_time(|| assert!(compute_status(&mut monitor, machine, now).full_redundancy));
    let poll_time = measure_time(|| drop(monitor.poll_commands(machine, now, 0).unwrap()));
    println!(
        "monitor: {} reports {report_time:.1?}, status {status_time:.1?}, poll {poll_time:.1?}",
        map.nodes.len()
    );
    for operator in 0..3 {
        for &node in map.nodes.keys().filter(|node| node.operator.0 == operator) {
            let stream = monitor.handle_stream_opened(node, now);
            monitor.handle_stream_closed(node, stream, now);
        }
        let times =
            [(); 5].map(|()| measure_time(|| drop(compute_status(&mut monitor, machine, now))));
        println!("status with {} operators down: {times:.1?}", operator + 1);
    }
}

fn get_allocated_size(path: &Path) -> u64 {
    fs::metadata(path).unwrap().blocks() * 512
}

fn print_size(label: &str, path: &Path, workload: &Workload) {
    let size = get_allocated_size(path);
    let per_object = size / workload.object_count;
    let per_segment = per_object / workload.layout.get_segment_count() as u64;
    println!("{label}: {size} bytes, {per_object} per object, {per_segment} per segment");
}

fn measure_snapshot(workload: &Workload, directory: &Path, skip_import: bool) {
    let snapshot = workload.catalog.machine.open_snapshot().unwrap();
    let export_time = measure_time(|| snapshot.export_to_writer(std::io::sink()).unwrap());
    println!("export to a sink: {export_time:.1?}");
    if skip_import {
        return;
    }
    let path = directory.join("imported.redb");
    let replica = StateMachine::open(&path, CACHE_SIZE_BYTES).unwrap();
    let (reader, writer) = std::io::pipe().unwrap();
    let import_time = measure_time(|| {
        std::thread::scope(|scope| {
            scope.spawn(|| snapshot.export_to_writer(writer).unwrap());
            replica.import_snapshot(reader).unwrap();
        })
    });
    assert_eq!(replica.get_position(), snapshot.get_position());
    println!("export and import through a pipe: {import_time:.1?}");
    print_size("imported database", &path, workload);
}

fn measure_crash_recovery(path: &Path) {
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    assert!(
        child
            .arg("--crash-after-commit")
            .arg(path)
            .status()
            .unwrap()
            .success()
    );
    let started_at = Instant::now();
    let machine = StateMachine::open(path, CACHE_SIZE_BYTES).unwrap();
    println!("open after a crash: {:.1?}", started_at.elapsed());
    assert_eq!(machine.get_raft_metadata().unwrap().unwrap(), b"durable");
}

fn main() {
    let arguments = Arguments::parse();
    if let Some(path) = &arguments.crash_after_commit {
        let machine = StateMachine::open(path, CACHE_SIZE_BYTES).unwrap();
        machine
            .apply_batch(&[], b"durable", Durability::Immediate)
            .unwrap();
        machine
            .apply_batch(&[], b"lost", Durability::Deferred)
            .unwrap();
        std::process::exit(0);
    }
    let directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let path = directory.path().join("catalog.redb");
    let mut workload = Workload {
        catalog: Catalog::open(&path, CACHE_SIZE_BYTES),
        writers: Vec::new(),
        random: StdRng::seed_from_u64(1),
        layout: arguments.layout,
        object_count: 0,
        loaded_count: None,
    };
    let setup_time = measure_time(|| {
        workload
            .catalog
            .create_cluster(NODES_PER_OPERATOR, GROUP_COUNT.into())
    });
    println!("register the nodes and place the groups: {setup_time:.1?}");
    workload.load_objects(&arguments, &path);
    print_size("database", &path, &workload);
    measure_snapshot(&workload, directory.path(), arguments.skip_import);
    workload.measure_lookups();
    for layout in [arguments.layout, Layout::Small] {
        workload.layout = layout;
        for batch_size in [1, 16, 256, 2048] {
            workload.measure_commits(batch_size);
        }
    }
    measure_monitor(&workload.catalog.machine);
    measure_replacement(&workload.catalog);
    drop(workload);
    measure_crash_recovery(&path);
}
