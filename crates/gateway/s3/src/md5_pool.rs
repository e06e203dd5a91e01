//! MD5 of large bodies, on threads of its own and beside their encoding.
//!
//! One MD5 stream is a serial dependency chain. With few streams each gets a thread. With more, a
//! thread advances up to 16 of them in vector lanes, which takes a fraction of the CPU time per
//! byte at a lower speed per stream (journal/upload-cost.md).

use bytes::{Buf, Bytes};
use coravel_runtime::CpuClass;
use md5_many::{Md5Many, Md5State};
use parking_lot::{Condvar, Mutex};
use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};
use tokio::sync::Notify;

pub(crate) type Md5Digest = [u8; 16];

const LANE_COUNT: usize = 16;
/// The lanes of one AVX2 vector. `md5_many` is slow at any count that fills no whole vector.
const NARROW_LANE_COUNT: usize = 8;
const BLOCK_SIZE: usize = 64;
/// A thread returns its streams to the queue after this many bytes of each.
const MAX_STEP_SIZE: usize = 128 * 1024;
/// How long a thread waits for more streams to fill its lanes, while it delays no producer.
const MAX_FILL_DELAY: Duration = Duration::from_micros(1500);

pub(crate) struct Md5Pool(Arc<Scheduler>);

/// The MD5 code for this CPU.
#[derive(Clone, Copy)]
struct Engine {
    vector_code: Md5Many,
    /// With fewer streams than this, the scalar code takes less CPU time.
    min_lane_count: usize,
}

#[derive(Default)]
struct Scheduler {
    queue: Mutex<Queue>,
    work_available: Condvar,
    /// Notified when `Queue::should_wait_for_streams` becomes false.
    lanes_filled: Condvar,
}

#[derive(Default)]
struct Queue {
    /// Streams that have pending chunks and that no thread holds.
    ready: VecDeque<Arc<StreamState>>,
    stream_count: usize,
    /// `Engine::min_lane_count`.
    min_lane_count: usize,
    /// Streams whose producers wait for space or for the digest.
    blocked_stream_count: usize,
    busy_thread_count: usize,
    is_closed: bool,
}

#[derive(Default)]
struct StreamState {
    pending: Mutex<Pending>,
    progress: Notify,
}

#[derive(Default)]
struct Pending {
    hasher: Md5State,
    /// While this is not empty, the stream is in `Queue::ready` or held by a thread.
    chunks: VecDeque<Bytes>,
    /// The bytes in `chunks`.
    size: usize,
    /// The producer waits until `size` is at most this.
    wakeup_size: usize,
}

impl Engine {
    /// A lane has 40 to 80% of the scalar speed, depending on the latency of the CPU's vector
    /// instructions. Takes under a millisecond.
    fn measure_speeds() -> Self {
        let (vector_code, input) = (Md5Many::new(), [0; 4096]);
        let measure_duration = |stream_count: usize| {
            let mut states = [Md5State::new(); NARROW_LANE_COUNT];
            let inputs = [&input[..]; NARROW_LANE_COUNT];
            let run_once = |_| {
                let start = Instant::now();
                vector_code.update_many(&mut states[..stream_count], &inputs[..stream_count]);
                black_box(&mut states);
                start.elapsed()
            };
            (0..16).map(run_once).min().unwrap_or_default()
        };
        let ratio = measure_duration(NARROW_LANE_COUNT).div_duration_f64(measure_duration(1));
        Self {
            vector_code,
            min_lane_count: (ratio.ceil() as usize).clamp(2, NARROW_LANE_COUNT),
        }
    }
}

impl Queue {
    /// Returns the number of threads that may be busy, and the number of streams for each.
    fn get_limits(&self) -> (usize, usize) {
        if self.stream_count < self.min_lane_count {
            (self.min_lane_count, 1)
        } else {
            (self.stream_count.div_ceil(LANE_COUNT), LANE_COUNT)
        }
    }

    fn should_wait_for_streams(&self) -> bool {
        let expected_count = self.stream_count - self.stream_count / 8;
        self.blocked_stream_count == 0 && self.ready.len() < self.get_limits().1.min(expected_count)
    }

    fn has_work(&self) -> bool {
        !self.ready.is_empty() && self.busy_thread_count < self.get_limits().0
    }
}

impl Md5Pool {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let (pool, engine) = (Self(Arc::default()), Engine::measure_speeds());
        pool.0.queue.lock().min_lane_count = engine.min_lane_count;
        for _ in 0..thread_count {
            let scheduler = pool.0.clone();
            let thread = thread::Builder::new().name("md5".to_owned());
            thread.spawn(move || scheduler.run_thread(engine))?;
        }
        Ok(pool)
    }

    pub fn open_stream(&self) -> Md5Stream<'_> {
        self.0.queue.lock().stream_count += 1;
        Md5Stream {
            scheduler: &self.0,
            state: Arc::default(),
        }
    }
}

impl Drop for Md5Pool {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.work_available.notify_all();
    }
}

impl Scheduler {
    fn run_thread(&self, engine: Engine) {
        CpuClass::Upload.lower_current_thread();
        let mut batch = Vec::with_capacity(LANE_COUNT);
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            if !queue.has_work() {
                self.work_available.wait(&mut queue);
                continue;
            }
            queue.busy_thread_count += 1;
            if queue.busy_thread_count == 1 {
                let deadline = Instant::now() + MAX_FILL_DELAY;
                self.lanes_filled.wait_while_until(
                    &mut queue,
                    |queue| queue.should_wait_for_streams(),
                    deadline,
                );
            }
            let batch_size = queue.get_limits().1.min(queue.ready.len());
            batch.extend(queue.ready.drain(..batch_size));
            if queue.has_work() {
                self.work_available.notify_one();
            }
            drop(queue);
            advance_streams(engine, &mut batch);
            queue = self.queue.lock();
            queue.busy_thread_count -= 1;
            queue.ready.extend(batch.drain(..));
        }
    }
}

/// Hashes part of each stream's first chunk, and retains the streams that have more pending.
fn advance_streams(engine: Engine, streams: &mut Vec<Arc<StreamState>>) {
    let (mut hashers, mut chunks): (Vec<_>, Vec<_>) = streams
        .iter()
        .map(|stream| {
            let pending = stream.pending.lock();
            (pending.hasher, pending.chunks[0].clone())
        })
        .unzip();
    hash_step(engine, &mut hashers, &mut chunks);
    let mut results = hashers.into_iter().zip(chunks);
    streams.retain(|stream| {
        let (hasher, remainder) = results.next().expect("one result per stream");
        let mut pending = stream.pending.lock();
        pending.hasher = hasher;
        pending.size -= pending.chunks[0].len() - remainder.len();
        if pending.size <= pending.wakeup_size {
            stream.progress.notify_one();
        }
        if remainder.is_empty() {
            pending.chunks.pop_front();
        } else {
            pending.chunks[0] = remainder;
        }
        !pending.chunks.is_empty()
    });
}

/// Moves a prefix of each chunk into its hasher.
fn hash_step(engine: Engine, hashers: &mut [Md5State], chunks: &mut [Bytes]) {
    let hash_prefix = |hasher: &mut Md5State, chunk: &mut Bytes, size: usize| {
        hasher.update(&chunk.split_to(size.min(chunk.len())));
    };
    // The vector kernel needs hashers at a block boundary and whole blocks of one length.
    let mut lanes = Vec::with_capacity(LANE_COUNT);
    for (index, (hasher, chunk)) in hashers.iter_mut().zip(chunks.iter_mut()).enumerate() {
        let padding_size = (hasher.bytes_hashed() as usize).wrapping_neg() % BLOCK_SIZE;
        hash_prefix(hasher, chunk, padding_size);
        if chunk.len() >= BLOCK_SIZE {
            lanes.push(index);
        }
    }
    if lanes.len() < engine.min_lane_count {
        for index in lanes {
            hash_prefix(&mut hashers[index], &mut chunks[index], MAX_STEP_SIZE);
        }
    } else {
        let sizes = lanes.iter().map(|&index| chunks[index].len());
        let step_size = sizes.fold(MAX_STEP_SIZE, usize::min) / BLOCK_SIZE * BLOCK_SIZE;
        // Partial vectors are slower than a full one, so idle lanes repeat a busy lane.
        let get_index = |lane: usize| lanes[lane % lanes.len()];
        let mut states: [_; LANE_COUNT] = std::array::from_fn(|lane| hashers[get_index(lane)]);
        let inputs: [_; LANE_COUNT] =
            std::array::from_fn(|lane| &chunks[get_index(lane)][..step_size]);
        let width = lanes.len().next_multiple_of(NARROW_LANE_COUNT);
        engine
            .vector_code
            .update_many(&mut states[..width], &inputs[..width]);
        for (&index, state) in lanes.iter().zip(states) {
            hashers[index] = state;
            chunks[index].advance(step_size);
        }
    }
    for (hasher, chunk) in hashers.iter_mut().zip(chunks) {
        if chunk.len() < BLOCK_SIZE {
            hash_prefix(hasher, chunk, BLOCK_SIZE);
        }
    }
}

/// Counts a stream in `Queue::blocked_stream_count` until it is dropped.
struct BlockedStream<'a>(&'a Scheduler);

impl<'a> BlockedStream<'a> {
    fn new(scheduler: &'a Scheduler) -> Self {
        scheduler.queue.lock().blocked_stream_count += 1;
        scheduler.lanes_filled.notify_one();
        Self(scheduler)
    }
}

impl Drop for BlockedStream<'_> {
    fn drop(&mut self) {
        self.0.queue.lock().blocked_stream_count -= 1;
    }
}

pub(crate) struct Md5Stream<'a> {
    scheduler: &'a Scheduler,
    state: Arc<StreamState>,
}

impl Md5Stream<'_> {
    async fn wait_until_pending_at_most(&self, max_size: usize) {
        let is_above_limit = || {
            let mut pending = self.state.pending.lock();
            pending.wakeup_size = max_size;
            pending.size > max_size
        };
        if !is_above_limit() {
            return;
        }
        let _blocked = BlockedStream::new(self.scheduler);
        while is_above_limit() {
            self.state.progress.notified().await;
        }
    }

    /// If more than `max_size` bytes are pending, waits for half of them, which saves a wakeup per chunk.
    pub async fn limit_backlog(&self, max_size: usize) {
        if self.state.pending.lock().size > max_size {
            self.wait_until_pending_at_most(max_size / 2).await;
        }
    }

    pub fn add_chunk(&mut self, chunk: Bytes) {
        let mut pending = self.state.pending.lock();
        pending.size += chunk.len();
        pending.chunks.push_back(chunk);
        if pending.chunks.len() == 1 {
            drop(pending);
            let mut queue = self.scheduler.queue.lock();
            queue.ready.push_back(self.state.clone());
            if !queue.should_wait_for_streams() {
                self.scheduler.lanes_filled.notify_one();
            }
            if queue.has_work() {
                self.scheduler.work_available.notify_one();
            }
        }
    }

    pub async fn compute_digest(self) -> Md5Digest {
        self.wait_until_pending_at_most(0).await;
        self.state.pending.lock().hasher.finalize()
    }
}

impl Drop for Md5Stream<'_> {
    fn drop(&mut self) {
        self.scheduler.queue.lock().stream_count -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
    use s3s::crypto::{Checksum, Md5};

    async fn check_random_stream(pool: &Md5Pool, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut stream = pool.open_stream();
        let mut reference = Md5::new();
        for _ in 0..random.random_range(0..60) {
            let max_size = [1, 130, 5000, 400_000][random.random_range(0..4)];
            let mut chunk = vec![0; random.random_range(0..max_size)];
            random.fill_bytes(&mut chunk);
            reference.update(&chunk);
            stream.add_chunk(chunk.into());
            stream.limit_backlog(1 << 20).await;
            tokio::task::yield_now().await;
        }
        assert_eq!(stream.compute_digest().await, reference.finalize());
    }

    #[tokio::test]
    async fn digests_equal_those_of_an_independent_implementation() {
        for (thread_count, stream_count) in [(1, 1), (4, 3), (4, 5), (1, 20), (4, 70)] {
            let pool = Md5Pool::start(thread_count).unwrap();
            let checks = (0..stream_count).map(|seed| check_random_stream(&pool, seed));
            futures::future::join_all(checks).await;
        }
    }

    #[test]
    fn every_lane_count_gives_the_reference_digests() {
        let mut random = StdRng::seed_from_u64(1);
        let engine = Engine {
            vector_code: Md5Many::new(),
            min_lane_count: 2,
        };
        for lane_count in 1..=LANE_COUNT {
            let mut data = vec![0; 1 << 19];
            random.fill_bytes(&mut data);
            let data = Bytes::from(data);
            let inputs: Vec<_> = (0..lane_count)
                .map(|lane| data.slice(lane * 9001..))
                .collect();
            let mut hashers = vec![Md5State::new(); lane_count];
            let mut chunks = inputs.clone();
            for (lane, chunk) in chunks.iter_mut().enumerate() {
                hashers[lane].update(&chunk.split_to(lane * 7));
            }
            while chunks.iter().any(|chunk| !chunk.is_empty()) {
                hash_step(engine, &mut hashers, &mut chunks);
            }
            for (hasher, input) in hashers.iter().zip(inputs) {
                assert_eq!(hasher.finalize(), Md5::checksum(&input));
            }
        }
    }
}
