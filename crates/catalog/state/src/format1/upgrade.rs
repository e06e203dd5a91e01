//! The step from a frozen type to its live counterpart.

use bytes::Bytes;
use coravel_types::*;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) trait Upgrade {
    type Current;

    fn upgrade(self) -> Self::Current;
}

/// Declares frozen types whose fields and variants have the same names in the live type.
/// `with { .. }` gives the values of the live fields that version 1 lacks.
macro_rules! define_frozen {
    () => {};
    (struct $name:ident => $live:path { $($body:tt)* } with $added:tt $($rest:tt)*) => {
        define_frozen!(@struct $name $live { $($body)* } $added);
        define_frozen!($($rest)*);
    };
    ($kind:ident $name:ident => $live:path { $($body:tt)* } $($rest:tt)*) => {
        define_frozen!(@$kind $name $live { $($body)* });
        define_frozen!($($rest)*);
    };
    (
        @struct $name:ident $live:path { $($field:ident: $type:ty),* $(,)? }
        $({ $($added:ident: $value:expr),* $(,)? })?
    ) => {
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        pub(crate) struct $name { $(pub $field: $type),* }

        impl super::Upgrade for $name {
            type Current = $live;

            fn upgrade(self) -> $live {
                Self::Current { $($field: self.$field.upgrade(),)* $($($added: $value),*)? }
            }
        }
    };
    (@enum $name:ident $live:path {$(
        $variant:ident
        $(($binding:ident: $inner:ty))?
        $({ $($field:ident: $type:ty),* $(,)? } $(with { $($added:ident: $value:expr),* $(,)? })?)?
    ),* $(,)?}) => {
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        pub(crate) enum $name { $($variant $(($inner))? $({ $($field: $type),* })?),* }

        impl super::Upgrade for $name {
            type Current = $live;

            fn upgrade(self) -> $live {
                match self {$(
                    Self::$variant $(($binding))? $({ $($field),* })? => Self::Current::$variant
                        $(($binding.upgrade()))?
                        $({ $($field: $field.upgrade(),)* $($($added: $value),*)? })?,
                )*}
            }
        }
    };
}

macro_rules! keep_unchanged {
    ($($type:ty),*) => {$(
        impl Upgrade for $type {
            type Current = Self;

            fn upgrade(self) -> Self {
                self
            }
        }
    )*};
}

keep_unchanged! {
    (), bool, u8, u16, u32, u64, String, Bytes, Slot, Geometry, Digest,
    CatalogHostId, CatalogIncarnation, ClusterId, CommitIndex, DiskIncarnation, GatewayId, GroupId,
    HospitalId, LeaseId, NodeId, OperatorId, SegmentId, UploadId, VersionId
}

impl<T: Upgrade> Upgrade for Box<T> {
    type Current = Box<T::Current>;

    fn upgrade(self) -> Self::Current {
        Box::new((*self).upgrade())
    }
}

impl<T: Upgrade> Upgrade for Option<T> {
    type Current = Option<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade)
    }
}

impl<T: Upgrade, E: Upgrade> Upgrade for Result<T, E> {
    type Current = Result<T::Current, E::Current>;

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade).map_err(E::upgrade)
    }
}

impl<A: Upgrade, B: Upgrade> Upgrade for (A, B) {
    type Current = (A::Current, B::Current);

    fn upgrade(self) -> Self::Current {
        (self.0.upgrade(), self.1.upgrade())
    }
}

impl<T: Upgrade, const SIZE: usize> Upgrade for [T; SIZE] {
    type Current = [T::Current; SIZE];

    fn upgrade(self) -> Self::Current {
        self.map(T::upgrade)
    }
}

impl<T: Upgrade> Upgrade for Vec<T> {
    type Current = Vec<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(T::upgrade).collect()
    }
}

impl<T: Upgrade<Current: Ord>> Upgrade for BTreeSet<T> {
    type Current = BTreeSet<T::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(T::upgrade).collect()
    }
}

impl<K: Upgrade<Current: Ord>, V: Upgrade> Upgrade for BTreeMap<K, V> {
    type Current = BTreeMap<K::Current, V::Current>;

    fn upgrade(self) -> Self::Current {
        self.into_iter().map(Upgrade::upgrade).collect()
    }
}
