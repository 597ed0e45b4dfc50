//! Montgomery multiplication with the two carry chains of ADX, which no compiler emits.

#![allow(unsafe_code)]

use std::arch::{asm, is_x86_feature_detected};
use std::sync::LazyLock;

use ark_bn254::FqConfig;
use ark_ff::MontConfig;

use crate::field::{Fq, Limbs};

/// The modulus, then the negated inverse of its low limb.
static CONSTANTS: [u64; 5] = {
    let [p0, p1, p2, p3] = FqConfig::MODULUS.0;
    [p0, p1, p2, p3, FqConfig::INV]
};

/// Adds `rdx` times the four limbs at `$factor` to the five registers.
#[rustfmt::skip]
macro_rules! add_row {
    ($factor:literal, $t0:literal $t1:literal $t2:literal $t3:literal $t4:literal) => { concat!(
        "xor eax, eax\n",
        "mulx rcx, rax, [", $factor, "]\n      adox ", $t0, ", rax\n adcx ", $t1, ", rcx\n",
        "mulx rcx, rax, [", $factor, " + 8]\n  adox ", $t1, ", rax\n adcx ", $t2, ", rcx\n",
        "mulx rcx, rax, [", $factor, " + 16]\n adox ", $t2, ", rax\n adcx ", $t3, ", rcx\n",
        "mulx rcx, rax, [", $factor, " + 24]\n adox ", $t3, ", rax\n adcx ", $t4, ", rcx\n",
        "mov eax, 0\n adox ", $t4, ", rax\n",
    )};
}

/// Adds one limb of each left factor times its right factor, then the multiple of the modulus that clears `$t0`.
#[rustfmt::skip]
macro_rules! add_and_reduce {
    ([$(($left:literal, $right:literal))+], $offset:literal, $t0:literal $t1:literal $t2:literal $t3:literal $t4:literal) => { concat!(
        $("mov rdx, [", $left, " + ", $offset, "]\n", add_row!($right, $t0 $t1 $t2 $t3 $t4),)+
        "mov rdx, ", $t0, "\n imul rdx, [{constants} + 32]\n",
        add_row!("{constants}", $t0 $t1 $t2 $t3 $t4),
    )};
}

/// The Montgomery reduction of a sum of at most two products. The accumulator stays below `3p * 2^64 < 2^320`,
/// and ends below `2p`.
macro_rules! sum_products {
    ($pairs:tt, $($name:ident),+) => {{
        let mut limbs = [0u64; 4];
        asm!(
            add_and_reduce!($pairs, 0, "r8" "r9" "r10" "r11" "r12"),
            add_and_reduce!($pairs, 8, "r9" "r10" "r11" "r12" "r8"),
            add_and_reduce!($pairs, 16, "r10" "r11" "r12" "r8" "r9"),
            add_and_reduce!($pairs, 24, "r11" "r12" "r8" "r9" "r10"),
            "mov rax, r12", "mov rcx, r8", "mov rdx, r9", "mov r11, r10",
            "sub rax, [{constants}]", "sbb rcx, [{constants} + 8]",
            "sbb rdx, [{constants} + 16]", "sbb r11, [{constants} + 24]",
            "cmovnc r12, rax", "cmovnc r8, rcx", "cmovnc r9, rdx", "cmovnc r10, r11",
            $($name = in(reg) $name,)+ constants = in(reg) &CONSTANTS,
            inout("r12") limbs[0], inout("r8") limbs[1], inout("r9") limbs[2], inout("r10") limbs[3],
            inout("r11") 0u64 => _, out("rax") _, out("rcx") _, out("rdx") _,
            options(pure, readonly, nostack),
        );
        limbs
    }};
}

static IS_SUPPORTED: LazyLock<bool> =
    LazyLock::new(|| is_x86_feature_detected!("adx") && is_x86_feature_detected!("bmi2"));

/// `None` if the CPU lacks ADX or BMI2.
#[inline(always)]
pub fn multiply_limbs(left: &Limbs, right: &Limbs) -> Option<Limbs> {
    // SAFETY: the CPU has the instructions, and they read only the 32 bytes of each operand and `CONSTANTS`.
    IS_SUPPORTED.then(|| unsafe { sum_products!([("{left}", "{right}")], left, right) })
}

/// `a * c + b * d`; `None` if the CPU lacks ADX or BMI2.
#[inline(always)]
pub fn sum_two_products([a, b]: [&Limbs; 2], [c, d]: [&Limbs; 2]) -> Option<Limbs> {
    // SAFETY: the CPU has the instructions, and they read only the 32 bytes of each operand and `CONSTANTS`.
    IS_SUPPORTED.then(|| unsafe { sum_products!([("{a}", "{c}")("{b}", "{d}")], a, b, c, d) })
}

/// Like `add_row`, with a sixth register for the carries.
#[rustfmt::skip]
macro_rules! add_wide_row {
    ($factor:literal, $t0:literal $t1:literal $t2:literal $t3:literal $t4:literal $t5:literal) => { concat!(
        add_row!($factor, $t0 $t1 $t2 $t3 $t4), "adcx ", $t5, ", rax\n adox ", $t5, ", rax\n",
    )};
}

/// Like `add_and_reduce`, for six products. The first five stay below `5p * 2^64 + 7p < 2^320`, and leave `$t5` at 0.
#[rustfmt::skip]
macro_rules! add_six_and_reduce {
    ($offset:literal, $t0:literal $t1:literal $t2:literal $t3:literal $t4:literal $t5:literal) => { concat!(
        "mov rdx, [{first} + ", $offset, "]\n", add_row!("{right}", $t0 $t1 $t2 $t3 $t4),
        "mov rdx, [{first} + 32 + ", $offset, "]\n", add_row!("{right} + 32", $t0 $t1 $t2 $t3 $t4),
        "mov rdx, [{second} + ", $offset, "]\n", add_row!("{right} + 64", $t0 $t1 $t2 $t3 $t4),
        "mov rdx, [{second} + 32 + ", $offset, "]\n", add_row!("{right} + 96", $t0 $t1 $t2 $t3 $t4),
        "mov rdx, [{third} + ", $offset, "]\n", add_row!("{right} + 128", $t0 $t1 $t2 $t3 $t4),
        "mov rdx, [{third} + 32 + ", $offset, "]\n", add_wide_row!("{right} + 160", $t0 $t1 $t2 $t3 $t4 $t5),
        "mov rdx, ", $t0, "\n imul rdx, [rip + {constants} + 32]\n",
        add_wide_row!("rip + {constants}", $t0 $t1 $t2 $t3 $t4 $t5),
    )};
}

/// Subtracts the modulus from the result of `sum_six_products`, unless that is lower.
#[rustfmt::skip]
macro_rules! subtract_modulus {
    () => { concat!(
        "mov rax, r12\n mov rcx, r13\n mov rdx, r8\n mov r10, r9\n",
        "sub rax, [rip + {constants}]\n sbb rcx, [rip + {constants} + 8]\n",
        "sbb rdx, [rip + {constants} + 16]\n sbb r10, [rip + {constants} + 24]\n",
        "cmovnc r12, rax\n cmovnc r13, rcx\n cmovnc r8, rdx\n cmovnc r9, r10\n",
    )};
}

/// The sum of the products of corresponding elements; `None` if the CPU lacks ADX or BMI2. It is below
/// `6p^2 / 2^256 + p < 3p` before its last two subtractions.
#[inline(always)]
pub fn sum_six_products([first, second, third]: [&[Fq; 2]; 3], right: &[[Fq; 2]; 3]) -> Option<Limbs> {
    const { assert!(size_of::<Fq>() == size_of::<Limbs>(), "an element is its limbs alone") };
    // SAFETY: the CPU has the instructions, and they read only the elements of the operands and `CONSTANTS`.
    IS_SUPPORTED.then(|| unsafe {
        let mut limbs = [0u64; 4];
        asm!(
            add_six_and_reduce!(0, "r8" "r9" "r10" "r11" "r12" "r13"),
            add_six_and_reduce!(8, "r9" "r10" "r11" "r12" "r13" "r8"),
            add_six_and_reduce!(16, "r10" "r11" "r12" "r13" "r8" "r9"),
            add_six_and_reduce!(24, "r11" "r12" "r13" "r8" "r9" "r10"),
            subtract_modulus!(), subtract_modulus!(),
            first = in(reg) first, second = in(reg) second, third = in(reg) third, right = in(reg) right,
            constants = sym CONSTANTS,
            inout("r12") limbs[0], inout("r13") limbs[1], inout("r8") limbs[2], inout("r9") limbs[3],
            inout("r10") 0u64 => _, inout("r11") 0u64 => _, out("rax") _, out("rcx") _, out("rdx") _,
            options(pure, readonly, nostack),
        );
        limbs
    })
}
