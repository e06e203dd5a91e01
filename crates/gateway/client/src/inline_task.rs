//! A task that its owner can also poll, on its own thread and without a wakeup.

use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use tokio_util::task::AbortOnDropHandle;

/// `None` once the future has ended.
type FutureSlot = Option<BoxFuture<'static, ()>>;

/// Dropping it cancels the future.
pub(crate) struct InlineTask {
    future: Arc<Mutex<FutureSlot>>,
    /// Wakes `task`, so that the future continues while the owner does something else.
    waker: Waker,
    task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct TaskWaker(AtomicWaker);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.0.wake();
    }
}

fn poll_slot(slot: &mut FutureSlot, context: &mut Context) -> Poll<()> {
    slot.take_if(|future| future.poll_unpin(context).is_ready());
    if slot.is_none() {
        Poll::Ready(())
    } else {
        Poll::Pending
    }
}

impl InlineTask {
    pub fn spawn(future: impl Future<Output = ()> + Send + 'static) -> Self {
        // An exhausted budget would pass the owner's work to the task.
        let future = Arc::new(Mutex::new(Some(tokio::task::unconstrained(future).boxed())));
        let task_waker = Arc::new(TaskWaker::default());
        let (waker, task_future) = (Waker::from(task_waker.clone()), future.clone());
        let task = tokio::spawn(poll_fn(move |context| {
            task_waker.0.register(context.waker());
            poll_slot(&mut task_future.lock(), context)
        }));
        Self {
            future,
            waker,
            task: AbortOnDropHandle::new(task),
        }
    }

    /// Ensures that the future is polled after this call starts: here, unless the task is running.
    pub fn poll_now(&self) {
        let mut context = Context::from_waker(&self.waker);
        let slot = self.future.try_lock();
        if slot.is_none_or(|mut slot| poll_slot(&mut slot, &mut context).is_ready()) {
            self.waker.wake_by_ref();
        }
    }

    pub fn into_handle(self) -> AbortOnDropHandle<()> {
        self.task
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::sync::oneshot;

    #[tokio::test]
    async fn future_starts_inline_and_continues_without_its_owner() {
        let (start_sender, mut start_receiver) = oneshot::channel();
        let (end_sender, end_receiver) = oneshot::channel();
        let task = InlineTask::spawn(async move {
            start_sender.send(()).unwrap();
            end_receiver.await.unwrap()
        });
        task.poll_now();
        assert_eq!(start_receiver.try_recv(), Ok(()));
        tokio::task::yield_now().await;
        task.poll_now();
        end_sender.send(()).unwrap();
        task.into_handle().await.unwrap();
    }
}
