//! The scheduler against models of devices that serve one request at a time.

use super::*;
use crate::backend::Transfer;
use WorkClass::{Maintenance, Read, Repair, Upload};
use std::sync::{Arc, LazyLock};

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_job(request: Request) -> Job {
    static CALLER: LazyLock<Arc<()>> = LazyLock::new(Arc::default);
    Job {
        caller: Arc::downgrade(&CALLER),
        request,
        step: Box::new(|_| None),
    }
}

fn create_transfer() -> Job {
    create_job(Request::Read(Transfer {
        inode: 0,
        offset: 0,
        size: COST_UNIT_SIZE,
    }))
}

struct Model {
    scheduler: Scheduler,
    now: Instant,
    running: VecDeque<(DispatchedRequest, Instant)>,
}

impl Model {
    fn new() -> Self {
        Self {
            scheduler: Scheduler::default(),
            now: Instant::now(),
            running: VecDeque::new(),
        }
    }

    fn push_transfers(&mut self, class: WorkClass, count: usize) {
        (0..count).for_each(|_| self.scheduler.push_job(class, create_transfer()));
    }

    /// Serves the request that reached the device first. Returns its class and device time.
    fn serve_request(
        &mut self,
        get_end_time: impl FnOnce(Instant) -> Instant,
    ) -> (WorkClass, Duration) {
        while let Some((ticket, _)) = self.scheduler.pop_job(self.now) {
            let start_time = ticket.start_time.unwrap_or(self.now);
            let index = self
                .running
                .partition_point(|(_, time)| *time <= start_time);
            self.running.insert(index, (ticket, start_time));
        }
        let (ticket, start_time) = self.running.pop_front().unwrap();
        self.now = get_end_time(self.now.max(start_time));
        let result = (ticket.class, self.now - start_time);
        self.scheduler
            .complete_request(ticket, result.1, None, self.now);
        result
    }

    fn serve_slow_requests(&mut self, count: usize) -> Vec<WorkClass> {
        (0..count)
            .map(|_| self.serve_request(|time| time + 10 * MILLISECOND).0)
            .collect()
    }
}

#[test]
fn classes_start_in_order_on_a_slow_device() {
    let mut model = Model::new();
    [Maintenance, Repair, Upload, Read]
        .into_iter()
        .for_each(|class| model.push_transfers(class, 2));
    assert_eq!(
        model.serve_slow_requests(8),
        [
            Read,
            Read,
            Upload,
            Upload,
            Repair,
            Repair,
            Maintenance,
            Maintenance
        ]
    );
    assert!(model.scheduler.is_queue_empty());
}

#[test]
fn every_class_keeps_its_share_while_reads_saturate_the_device() {
    let mut model = Model::new();
    WorkClass::ALL
        .into_iter()
        .for_each(|class| model.push_transfers(class, 2000));
    let served = model.serve_slow_requests(2000);
    let percentages = WorkClass::ALL.map(|class| {
        served
            .iter()
            .filter(|served_class| **served_class == class)
            .count()
            / 20
    });
    assert!(
        matches!(percentages, [48..=54, 11..=14, 30..=33, 2..=3, 2..=3]),
        "{percentages:?}"
    );
}

#[test]
fn flush_precedes_the_queued_transfers_of_its_class() {
    let mut model = Model::new();
    model.push_transfers(Repair, 3);
    model.scheduler.push_job(Repair, create_job(Request::Flush));
    model
        .scheduler
        .push_job(Repair, create_job(Request::Metadata));
    let (_, job) = model.scheduler.pop_job(model.now).unwrap();
    assert!(matches!(job.request, Request::Flush));
}

/// Returns a model whose device has taken 10 ms for a flush.
fn create_model_with_slow_flushes() -> Model {
    let mut model = Model::new();
    model.scheduler.push_job(Upload, create_job(Request::Flush));
    model.serve_slow_requests(1);
    model
}

#[test]
fn slow_repair_flushes_start_together_once_the_class_is_idle() {
    let mut model = create_model_with_slow_flushes();
    model.push_transfers(Repair, 3);
    for _ in 0..3 {
        model.scheduler.push_job(Repair, create_job(Request::Flush));
        model.serve_slow_requests(1);
    }
    assert_eq!(model.scheduler.get_depth(), 1);
    for _ in 0..3 {
        let (_, job) = model.scheduler.pop_job(model.now).unwrap();
        assert!(matches!(job.request, Request::Flush));
    }
    assert!(model.scheduler.is_queue_empty());
}

#[test]
fn slow_flush_that_continues_a_repair_job_waits_for_queued_transfers() {
    let mut model = create_model_with_slow_flushes();
    model.push_transfers(Repair, 2);
    let (ticket, _) = model.scheduler.pop_job(model.now).unwrap();
    let remainder = Some(create_job(Request::Flush));
    model
        .scheduler
        .complete_request(ticket, 10 * MILLISECOND, remainder, model.now);
    let (_, job) = model.scheduler.pop_job(model.now).unwrap();
    assert!(matches!(job.request, Request::Read(_)));
    assert!(!model.scheduler.is_queue_empty());
}

#[test]
fn continuous_transfers_delay_a_repair_flush_by_a_bounded_cost() {
    let mut model = create_model_with_slow_flushes();
    model.push_transfers(Repair, 1000);
    model.scheduler.push_job(Repair, create_job(Request::Flush));
    model.serve_slow_requests(MAX_FLUSH_DELAY_COST as usize);
    let (_, job) = model.scheduler.pop_job(model.now).unwrap();
    assert!(matches!(job.request, Request::Flush));
}

#[test]
fn depth_follows_the_speed_of_the_device() {
    let mut model = Model::new();
    for (service_time, expected_depth) in [(MILLISECOND / 100, MAX_DEPTH), (4 * MILLISECOND, 1)] {
        model.push_transfers(Repair, 400);
        for _ in 0..300 {
            model.serve_request(|time| time + service_time);
        }
        assert_eq!(model.scheduler.get_depth(), expected_depth);
        assert_eq!(model.running.len(), expected_depth - 1);
    }
}

/// Runs endless repair and two reads a second for ten minutes. Returns the repair requests per
/// second, and the fraction of the reads that took over 30 ms.
fn run_rebuild(mut get_end_time: impl FnMut(Instant, Instant) -> Instant) -> (f64, f64) {
    let mut model = Model::new();
    model.push_transfers(Repair, 16);
    let (start_time, mut read_times) = (model.now, VecDeque::new());
    let (mut repair_count, mut read_count, mut slow_read_count) = (0, 0, 0);
    while model.now < start_time + Duration::from_secs(600) {
        let read_time = start_time + 499 * MILLISECOND * read_count;
        if read_time <= model.now {
            model.push_transfers(Read, 1);
            // It arrived during the previous request, and has been at the device since.
            let (ticket, _) = model.scheduler.pop_job(model.now).unwrap();
            assert_eq!(ticket.class, Read);
            let index = model
                .running
                .partition_point(|(_, time)| *time <= read_time);
            model.running.insert(index, (ticket, read_time));
            read_times.push_back(read_time);
            read_count += 1;
        }
        if model.serve_request(|time| get_end_time(start_time, time)).0 == Read {
            slow_read_count +=
                u32::from(model.now > read_times.pop_front().unwrap() + 30 * MILLISECOND);
        } else {
            repair_count += 1;
            model.push_transfers(Repair, 1);
        }
    }
    (
        f64::from(repair_count) / 600.0,
        f64::from(slow_read_count) / f64::from(read_count),
    )
}

#[test]
fn pacing_protects_reads_from_a_token_bucket() {
    // 150 tokens a second, of which an empty bucket gets 15 after 100 ms.
    let (mut token_count, mut last_time) = (150.0f64, None);
    let (repair_rate, slow_fraction) = run_rebuild(|_, mut time| {
        let elapsed = time - last_time.unwrap_or(time);
        token_count = (token_count + 150.0 * elapsed.as_secs_f64()).min(150.0) - 1.0;
        if token_count < 0.0 {
            (token_count, time) = (token_count + 15.0, time + 100 * MILLISECOND);
        }
        last_time = Some(time);
        time + MILLISECOND / 2
    });
    println!("repair_rate={repair_rate} slow_fraction={slow_fraction}");
    assert!(repair_rate > 125.0 && slow_fraction < 0.01);
}

#[test]
fn steady_device_and_a_single_pause_cause_no_pacing() {
    let mut has_paused = false;
    let (repair_rate, slow_fraction) = run_rebuild(|start_time, time| {
        let pauses = time > start_time + Duration::from_secs(10)
            && !std::mem::replace(&mut has_paused, true);
        time + 5 * MILLISECOND + u32::from(pauses) * 1500 * MILLISECOND
    });
    assert!(
        repair_rate > 197.0 && slow_fraction < 0.01,
        "{repair_rate} {slow_fraction}"
    );
}

#[test]
fn repeated_pauses_of_a_device_that_is_slow_throughout_cause_no_pacing() {
    // The device serves 200 requests a second, and pauses for the last 0.3 s of every 2 s.
    let (repair_rate, _) = run_rebuild(|start_time, time| {
        let phase_ms = ((time - start_time).as_millis() % 2000) as u32;
        let pause_ms = if phase_ms >= 1700 { 2000 - phase_ms } else { 0 };
        time + (5 + pause_ms) * MILLISECOND
    });
    assert!(repair_rate > 167.0, "repair_rate={repair_rate}");
}

#[test]
fn stuck_priority_repair_delays_reads_only_until_the_timeout() {
    let mut model = Model::new();
    model.push_transfers(Read, 1000);
    model.push_transfers(WorkClass::PriorityRepair, 1);
    while model.running.len() != 1 {
        model.serve_slow_requests(1);
    }
    assert_eq!(model.running[0].0.class, WorkClass::PriorityRepair);
    assert!(model.scheduler.pop_job(model.now).is_none());
    let later = model.now + Duration::from_secs(2);
    assert_eq!(model.scheduler.pop_job(later).unwrap().0.class, Read);
}

#[test]
fn stall_is_time_without_completions_or_the_age_of_a_running_flush() {
    let (mut model, minute) = (Model::new(), Duration::from_secs(60));
    let get_stall_duration = |model: &Model| model.scheduler.get_status(model.now).stall_duration;
    model.push_transfers(WorkClass::Read, 100);
    for _ in 0..10 {
        model.serve_request(|time| time + minute);
        assert_eq!(get_stall_duration(&model), Duration::ZERO);
    }
    model.now += minute;
    assert_eq!(get_stall_duration(&model), minute);

    model
        .scheduler
        .push_job(WorkClass::Read, create_job(Request::Flush));
    let (flush, _) = model.scheduler.pop_job(model.now).unwrap();
    model.serve_request(|time| time + minute);
    assert_eq!(get_stall_duration(&model), minute);
    model
        .scheduler
        .complete_request(flush, minute, None, model.now);
    assert_eq!(get_stall_duration(&model), Duration::ZERO);
}

#[test]
fn cancelled_reads_use_no_share_of_a_saturated_disk() {
    let mut model = Model::new();
    model.push_transfers(Read, 2000);
    for _ in 0..30 {
        let caller = std::sync::Weak::new();
        let job = Job {
            caller,
            ..create_transfer()
        };
        model.scheduler.push_job(Repair, job);
    }
    model.push_transfers(Repair, 1);
    model.serve_slow_requests(40);
    assert_eq!(
        model.scheduler.get_status(model.now).queued_counts[Repair as usize],
        0
    );
}
