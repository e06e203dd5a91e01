//! Run-time selection of vector instructions.
//!
//! A kernel is safe code that is generic over [`Vector`]. [`InstructionSet::run_kernel`] compiles
//! it once per instruction set. The x86 vector types are private and reach a kernel only through
//! that function, after feature detection, which is why their methods are safe.

#![allow(unsafe_code)]

use crate::SYMBOL_SIZE;
use std::ops::BitXor;

/// One symbol in memory, at any alignment.
pub type Symbol = [u8; SYMBOL_SIZE];

/// One symbol in registers.
pub trait Vector: Copy + BitXor<Output = Self> {
    /// The number of symbols that the register file holds.
    const REGISTER_CAPACITY: usize;

    fn load_symbol(symbol: &Symbol) -> Self;

    fn store_symbol(self, symbol: &mut Symbol);

    #[inline(always)]
    fn create_zero() -> Self {
        Self::load_symbol(&[0; SYMBOL_SIZE])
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
            Level::Portable => kernel.run_with::<PortableVector>(),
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

/// The compiler maps these words to the baseline vector registers: SSE2 or NEON.
#[derive(Clone, Copy)]
struct PortableVector([u64; 8]);

impl BitXor for PortableVector {
    type Output = Self;

    #[inline(always)]
    fn bitxor(mut self, other: Self) -> Self {
        for index in 0..8 {
            self.0[index] ^= other.0[index];
        }
        self
    }
}

/// Implements `Vector` for a type of `SYMBOL_SIZE` bytes in which every bit pattern is valid.
macro_rules! implement_vector {
    ($type:ty, register_capacity = $capacity:expr) => {
        impl Vector for $type {
            const REGISTER_CAPACITY: usize = $capacity;

            #[inline(always)]
            fn load_symbol(symbol: &Symbol) -> Self {
                // SAFETY: both types are plain integers of the same size, without padding.
                unsafe { std::mem::transmute::<Symbol, Self>(*symbol) }
            }

            #[inline(always)]
            fn store_symbol(self, symbol: &mut Symbol) {
                // SAFETY: both types are plain integers of the same size, without padding.
                *symbol = unsafe { std::mem::transmute::<Self, Symbol>(self) };
            }
        }
    };
}

implement_vector!(PortableVector, register_capacity = 4);

#[cfg(target_arch = "x86_64")]
mod x86 {
    use super::{Kernel, Symbol, Vector};
    use std::arch::x86_64::{__m256i, __m512i, _mm256_xor_si256, _mm512_xor_si512};
    use std::ops::BitXor;

    #[target_feature(enable = "avx512f")]
    pub fn run_with_avx512(kernel: impl Kernel) {
        kernel.run_with::<Avx512Vector>();
    }

    #[target_feature(enable = "avx2")]
    pub fn run_with_avx2(kernel: impl Kernel) {
        kernel.run_with::<Avx2Vector>();
    }

    #[derive(Clone, Copy)]
    struct Avx512Vector(__m512i);

    #[derive(Clone, Copy)]
    struct Avx2Vector(__m256i, __m256i);

    implement_vector!(Avx512Vector, register_capacity = 32);
    implement_vector!(Avx2Vector, register_capacity = 8);

    impl BitXor for Avx512Vector {
        type Output = Self;

        #[inline(always)]
        fn bitxor(self, other: Self) -> Self {
            // SAFETY: only `run_with_avx512` names this type, so the processor has AVX-512F.
            Self(unsafe { _mm512_xor_si512(self.0, other.0) })
        }
    }

    impl BitXor for Avx2Vector {
        type Output = Self;

        #[inline(always)]
        fn bitxor(self, other: Self) -> Self {
            // SAFETY: only `run_with_avx2` names this type, so the processor has AVX2.
            unsafe {
                Self(
                    _mm256_xor_si256(self.0, other.0),
                    _mm256_xor_si256(self.1, other.1),
                )
            }
        }
    }
}
