//! For code that cannot be async and may wait for a disk, such as a `Write` or a `Drop`.

use std::ops::{Deref, DerefMut};
use tokio::runtime::{Handle, RuntimeFlavor};

/// Whether `error` is EIO, which the standard library gives no kind.
pub fn is_device_error(error: &std::io::Error) -> bool {
    error.raw_os_error() == Some(5)
}

/// The runtime's other tasks move to another thread meanwhile, if it has several.
pub fn waiting<T>(work: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(work),
        _ => work(),
    }
}

/// A temporary file, which is dropped by [`waiting`] because that deletes it.
pub struct OnDisk<T>(Option<T>);

impl<T> OnDisk<T> {
    pub fn new(file: T) -> Self {
        Self(Some(file))
    }
}

impl<T> Deref for OnDisk<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_ref().expect("it has not been dropped")
    }
}

impl<T> DerefMut for OnDisk<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.as_mut().expect("it has not been dropped")
    }
}

impl<T> Drop for OnDisk<T> {
    fn drop(&mut self) {
        waiting(|| self.0 = None);
    }
}
