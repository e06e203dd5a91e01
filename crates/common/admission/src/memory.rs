//! Shares memory among tenants without waiting.

use crate::{Overloaded, Tenant};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A tenant may hold a multiple of what it leaves free, which needs neither the number of tenants
/// nor pre-emption. Clones share the pool.
#[derive(Clone)]
pub struct MemoryPool(Arc<Mutex<PoolState>>);

struct PoolState {
    capacity: usize,
    max_usage_to_free_ratio: usize,
    total_usage: usize,
    /// Only the tenants that hold memory.
    usages: BTreeMap<Tenant, usize>,
}

/// Bytes of a `MemoryPool`. Dropping it releases them.
pub struct Reservation {
    pool: MemoryPool,
    tenant: Tenant,
    size: usize,
}

impl PoolState {
    fn get_max_growth(&self, usage: usize, ratio: usize) -> usize {
        let free_size = self.capacity.saturating_sub(self.total_usage);
        (ratio * free_size).saturating_sub(usage) / (ratio + 1)
    }
}

impl MemoryPool {
    pub fn new(capacity: usize, max_usage_to_free_ratio: usize) -> Self {
        Self(Arc::new(Mutex::new(PoolState {
            capacity,
            max_usage_to_free_ratio,
            total_usage: 0,
            usages: BTreeMap::new(),
        })))
    }

    pub fn get_total_usage(&self) -> usize {
        self.0.lock().total_usage
    }

    pub fn create_empty_reservation(&self, tenant: &Tenant) -> Reservation {
        Reservation {
            pool: self.clone(),
            tenant: tenant.clone(),
            size: 0,
        }
    }

    pub fn try_reserve(&self, tenant: &Tenant, size: usize) -> Result<Reservation, Overloaded> {
        let mut reservation = self.create_empty_reservation(tenant);
        if reservation.resize(0, size) < size {
            return Err(Overloaded::MemoryShare { size });
        }
        Ok(reservation)
    }

    /// Like `try_reserve`, for a member of `tenant` that already holds `member_usage` bytes. The
    /// members share what the tenant may hold as the tenants share the pool.
    pub fn try_reserve_for_member(
        &self,
        tenant: &Tenant,
        size: usize,
        member_usage: usize,
    ) -> Result<Reservation, Overloaded> {
        let reservation = self.try_reserve(tenant, size)?;
        let is_within_share = {
            let state = self.0.lock();
            let usage = state.usages.get(tenant).copied().unwrap_or(0);
            let ratio = state.max_usage_to_free_ratio;
            member_usage <= state.get_max_growth(usage, ratio) * ratio
        };
        is_within_share
            .then_some(reservation)
            .ok_or(Overloaded::MemoryShare { size })
    }
}

impl Reservation {
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Returns the new size: as near to `max_size` as the tenant's share allows, and at least
    /// `min_size`, which is memory that the caller already uses.
    pub fn resize(&mut self, min_size: usize, max_size: usize) -> usize {
        self.resize_within_ratio(min_size, max_size, usize::MAX)
    }

    /// Like `resize`, but grows only until the tenant holds `max_ratio` times the free memory.
    pub fn resize_within_ratio(
        &mut self,
        min_size: usize,
        max_size: usize,
        max_ratio: usize,
    ) -> usize {
        if self.size == max_size.max(min_size) {
            return self.size;
        }
        let state = &mut *self.pool.0.lock();
        let ratio = max_ratio.min(state.max_usage_to_free_ratio);
        let max_growth =
            state.get_max_growth(state.usages.get(&self.tenant).copied().unwrap_or(0), ratio);
        let usage = state.usages.entry(self.tenant.clone()).or_default();
        let size = max_size.min(self.size + max_growth).max(min_size);
        *usage = *usage - self.size + size;
        state.total_usage = state.total_usage - self.size + size;
        if *usage == 0 {
            state.usages.remove(&self.tenant);
        }
        self.size = size;
        size
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::build_tenant;

    #[test]
    fn each_tenant_leaves_a_share_to_the_next() {
        let pool = MemoryPool::new(1000, 4);
        let reserve_all = |index| {
            let tenant = build_tenant(index);
            Vec::from_iter(std::iter::from_fn(|| pool.try_reserve(&tenant, 2).ok()))
        };
        let reservations = [0, 1, 2].map(reserve_all);
        assert_eq!(reservations.each_ref().map(Vec::len), [400, 80, 16]);
        drop(reservations);
        assert_eq!(pool.get_total_usage(), 0);
        assert!(pool.0.lock().usages.is_empty());
    }

    #[test]
    fn used_memory_is_charged_beyond_the_share() {
        let (pool, tenant) = (MemoryPool::new(1000, 1), build_tenant(0));
        let mut reservation = pool.create_empty_reservation(&tenant);
        assert_eq!(reservation.resize(0, 900), 500);
        assert_eq!(reservation.resize(1200, 2000), 1200);
        let refusal = pool.try_reserve(&build_tenant(1), 1).err();
        assert_eq!(refusal, Some(Overloaded::MemoryShare { size: 1 }));
        assert_eq!(reservation.resize(0, 100), 100);
        assert!(pool.try_reserve(&tenant, 400).is_ok());
    }
}
