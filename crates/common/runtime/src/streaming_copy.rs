//! A copy into memory that this core does not read again.

/// Like `copy_from_slice`, but neither loads `destination` into the cache nor leaves it there.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
pub fn copy_bypassing_cache(destination: &mut [u8], source: &[u8]) {
    use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};
    assert_eq!(destination.len(), source.len(), "the sizes of a copy");
    // SAFETY: every bit pattern is valid in both types.
    let (head, vectors, tail) = unsafe { destination.align_to_mut::<__m128i>() };
    let (source_head, rest) = source.split_at(head.len());
    let (source_vectors, source_tail) = rest.split_at(size_of_val(vectors));
    head.copy_from_slice(source_head);
    tail.copy_from_slice(source_tail);
    // SAFETY: SSE2 is part of x86-64. Each pointer is to 16 bytes, and the store's is aligned. The
    // fence precedes every other access to `vectors`.
    unsafe {
        for (vector, bytes) in vectors.iter_mut().zip(source_vectors.as_chunks::<16>().0) {
            _mm_stream_si128(vector, _mm_loadu_si128(bytes.as_ptr().cast()));
        }
        _mm_sfence();
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub fn copy_bypassing_cache(destination: &mut [u8], source: &[u8]) {
    destination.copy_from_slice(source);
}

#[test]
fn copy_changes_exactly_its_destination_at_every_alignment() {
    let source = Vec::from_iter(1..=200);
    for (offset, size) in (0..32).flat_map(|offset| (0..150).map(move |size| (offset, size))) {
        let (mut actual, mut expected) = ([0; 200], [0; 200]);
        copy_bypassing_cache(&mut actual[offset..][..size], &source[3..][..size]);
        expected[offset..][..size].copy_from_slice(&source[3..][..size]);
        assert_eq!(actual, expected);
    }
}
