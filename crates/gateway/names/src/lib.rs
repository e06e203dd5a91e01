//! Sealed object keys (docs/guides/sealed-names.md).
//!
//! The [`Translator`] replaces the plain keys of a request with those that the catalog stores. The
//! [`Lister`] lists a sealed bucket in the order of its plain keys, from an index at the gateway.

mod database;
mod encrypted_file;
mod error;
mod file_operations;
mod index;
mod indexer;
mod lister;
mod maintenance;
mod page;
mod scanner;
mod sealed_history;
mod sorter;
mod translator;

pub use error::{NameError, Result};
pub use lister::{DatedPage, ListedEntry, Lister};
pub use sealed_history::SealedHistory;
pub use translator::{KeyForm, Translator};
