//! A boolean that tasks can wait for.

use tokio::sync::watch;

#[derive(Default)]
pub struct Flag(watch::Sender<bool>);

impl Flag {
    pub fn new(value: bool) -> Self {
        Self(watch::Sender::new(value))
    }

    pub fn is_set(&self) -> bool {
        *self.0.borrow()
    }

    /// Stores `value`, and wakes the waiting tasks only if it has changed.
    pub fn set_value(&self, value: bool) {
        self.0
            .send_if_modified(|current| std::mem::replace(current, value) != value);
    }

    pub async fn wait_for_value(&self, expected: bool) {
        drop(
            self.0
                .subscribe()
                .wait_for(|&value| value == expected)
                .await,
        );
    }

    pub fn subscribe_changes(&self) -> watch::Receiver<bool> {
        self.0.subscribe()
    }
}
