//! Run-time selection of vector instructions.
//!
//! A kernel is safe code that is generic over [`Vector`]. [`InstructionSet::run_kernel`] compiles
//! it once per instruction set. The x86 lane types are private and reach a kernel only through
//! that function, after feature detection, which is why their methods are safe.

#![allow(unsafe_code)]

use crate::SYMBOL_SIZE;
use std::ops::BitXor;

/// One symbol in memory, at any alignment.
pub type Symbol = [u8; SYMBOL_SIZE];

/// One register, holding one of a symbol's `COUNT` equal parts. Lanes never interact, so a kernel
/// whose state would not fit in the registers as whole symbols can process one lane at a time.
pub trait Lane: Copy + BitXor<Output = Self> {
    const COUNT: usize = SYMBOL_SIZE / size_of::<Self>();

    fn load_lane(symbol: &Symbol, lane_index: usize) -> Self;

    fn store_lane(self, symbol: &mut Symbol, lane_index: usize);

    #[inline(always)]
    fn create_zero() -> Self {
        Self::load_lane(&[0; SYMBOL_SIZE], 0)
    }
}

/// The largest `Lane::COUNT`.
pub const MAX_LANE_COUNT: usize = 4;

/// One symbol in registers.
pub trait Vector: Copy + BitXor<Output = Self> {
    type Lane: Lane;

    fn load_symbol(symbol: &Symbol) -> Self;

    fn store_symbol(self, symbol: &mut Symbol);
}

/// Starts loading the cache line at `address`, which need not be valid.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch_symbol(address: *const Symbol) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
}

/// A computation over symbols.
pub trait Kernel {
    /// This method and every function that it calls with `V` must be `#[inline(always)]`;
    /// otherwise they are compiled without the target features and each operation is a call.
    fn run_with<V: Vector>(self);
}

/// An instruction set that this processor supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InstructionSet(Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Level {
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    Portable,
}

impl InstructionSet {
    /// Yields the supported instruction sets, fastest first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let levels = [
            #[cfg(target_arch = "x86_64")]
            is_x86_feature_detected!("avx512f").then_some(Level::Avx512),
            #[cfg(target_arch = "x86_64")]
            is_x86_feature_detected!("avx2").then_some(Level::Avx2),
            Some(Level::Portable),
        ];
        levels.into_iter().flatten().map(Self)
    }

    pub fn detect_fastest() -> Self {
        Self::list_supported()
            .next()
            .unwrap_or(Self(Level::Portable))
    }

    pub fn get_name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => "avx512",
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => "avx2",
            Level::Portable => "portable",
        }
    }

    #[inline(never)]
    pub fn run_kernel(self, kernel: impl Kernel) {
        match self.0 {
            // SAFETY: `list_supported` constructs this level only if it detects AVX-512F.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { x86::run_with_avx512(kernel) },
            // SAFETY: `list_supported` constructs this level only if it detects AVX2.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::run_with_avx2(kernel) },
            Level::Portable => kernel.run_with::<Lanes<PortableLane, 4>>(),
        }
    }
}

/// Evaluates `$body` with the constant `$name` equal to `$index`, which is one of the listed
/// values. This selects a const-generic kernel from a run-time slot index.
#[macro_export]
macro_rules! with_const_index {
    ($name:ident = $index:expr, [$($value:literal),+], $body:expr) => {
        match $index {
            $($value => {
                const $name: usize = $value;
                $body
            })+
            index => unreachable!("{}={index} has no kernel", stringify!($name)),
        }
    };
}

/// `N` is `L::COUNT`.
#[derive(Clone, Copy)]
struct Lanes<L, const N: usize>([L; N]);

impl<L: Lane, const N: usize> Vector for Lanes<L, N> {
    type Lane = L;

    #[inline(always)]
    fn load_symbol(symbol: &Symbol) -> Self {
        const { assert!(N == L::COUNT && N <= MAX_LANE_COUNT) };
        let mut lanes = [L::create_zero(); N];
        for (lane_index, lane) in lanes.iter_mut().enumerate() {
            *lane = L::load_lane(symbol, lane_index);
        }
        Self(lanes)
    }

    #[inline(always)]
    fn store_symbol(self, symbol: &mut Symbol) {
        for (lane_index, lane) in self.0.iter().enumerate() {
            lane.store_lane(symbol, lane_index);
        }
    }
}

impl<L: Lane, const N: usize> BitXor for Lanes<L, N> {
    type Output = Self;

    #[inline(always)]
    fn bitxor(mut self, other: Self) -> Self {
        for lane_index in 0..N {
            self.0[lane_index] = self.0[lane_index] ^ other.0[lane_index];
        }
        self
    }
}

/// Defines a lane over `$register`, an integer vector type of `$size` bytes.
macro_rules! define_lane {
    ($name:ident($register:ty), $size:literal, |$left:ident, $right:ident| $xor:expr) => {
        #[derive(Clone, Copy)]
        struct $name($register);

        impl Lane for $name {
            #[inline(always)]
            fn load_lane(symbol: &Symbol, lane_index: usize) -> Self {
                let bytes = symbol.as_chunks().0[lane_index];
                // SAFETY: the types have the same size, and every bit pattern is valid in both.
                unsafe { std::mem::transmute::<[u8; $size], Self>(bytes) }
            }

            #[inline(always)]
            fn store_lane(self, symbol: &mut Symbol, lane_index: usize) {
                // SAFETY: the types have the same size, and every bit pattern is valid in both.
                let bytes = unsafe { std::mem::transmute::<Self, [u8; $size]>(self) };
                symbol.as_chunks_mut().0[lane_index] = bytes;
            }
        }

        impl BitXor for $name {
            type Output = Self;

            #[inline(always)]
            fn bitxor(self, other: Self) -> Self {
                let ($left, $right) = (self.0, other.0);
                Self($xor)
            }
        }
    };
}

// `wide` maps this type to the baseline vector register: SSE2, NEON, or else two integers.
define_lane!(PortableLane(wide::u64x2), 16, |left, right| left ^ right);

#[cfg(target_arch = "x86_64")]
mod x86 {
    use super::{Kernel, Lane, Lanes, Symbol};
    use std::arch::x86_64::{__m256i, __m512i, _mm256_xor_si256, _mm512_xor_si512};
    use std::ops::BitXor;

    define_lane!(Avx512Lane(__m512i), 64, |left, right| {
        // SAFETY: only `run_with_avx512` names this type, so the processor has AVX-512F.
        unsafe { _mm512_xor_si512(left, right) }
    });

    define_lane!(Avx2Lane(__m256i), 32, |left, right| {
        // SAFETY: only `run_with_avx2` names this type, so the processor has AVX2.
        unsafe { _mm256_xor_si256(left, right) }
    });

    #[target_feature(enable = "avx512f")]
    pub fn run_with_avx512(kernel: impl Kernel) {
        kernel.run_with::<Lanes<Avx512Lane, 1>>();
    }

    #[target_feature(enable = "avx2")]
    pub fn run_with_avx2(kernel: impl Kernel) {
        kernel.run_with::<Lanes<Avx2Lane, 2>>();
    }
}
