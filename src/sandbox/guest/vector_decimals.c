// Converts a vector's elements from and to decimal text with the results of libSQL on x86-64, so
// that both compute the same index keys. Its SQLite scales by powers of 10 in the x87's extended
// precision, and rounds about one number in 5,000 differently from ours (journal/vector-search.md).

#include <math.h>

#include "vectors.h"

// `significand` * 2^`exponent`. The highest bit of `significand` is set.
typedef struct {
  uint64_t significand;
  int exponent;
} ExtendedFloat;

typedef struct {
  int decimal_exponent;
  // 10^`decimal_exponent` and its reciprocal.
  ExtendedFloat factor;
  ExtendedFloat reciprocal;
  // ScaleToInteger() applies the step while its value is below the first, or at least the second.
  ExtendedFloat lower_limit;
  ExtendedFloat upper_limit;
} ScalingStep;

static const ScalingStep kScalingSteps[] = {
    // The limits are 1e-97 and 1e119, 1e7 and 1e29, and 1e17 and 1e19.
    {100,
     {0x924d692ca61be758, 269},
     {0xdff9772470297ebd, -396},
     {0xdab99e59958885c5, -386},
     {0x9e9f11c4014dda7e, 332}},
    {10,
     {0x9502f90000000000, -30},
     {0xdbe6fecebdedd5bf, -97},
     {0x9896800000000000, -40},
     {0xa18f07d736b90be5, 33}},
    {1,
     {0xa000000000000000, -60},
     {0xcccccccccccccccd, -67},
     {0xb1a2bc2ec5000000, -7},
     {0x8ac7230489e80000, 0}},
};

static bool IsLess(ExtendedFloat left, ExtendedFloat right) {
  return left.exponent != right.exponent ? left.exponent < right.exponent
                                         : left.significand < right.significand;
}

// Returns `integer` * 2^`exponent`. `integer` is not 0.
static ExtendedFloat MakeExtendedFloat(uint64_t integer, int exponent) {
  const int shift = __builtin_clzll(integer);
  return (ExtendedFloat){integer << shift, exponent - shift};
}

// Rounds to the nearest integer, and a tie to the even one. `shift` is positive.
static __uint128_t ShiftRightAndRound(__uint128_t value, int shift) {
  return (value + ((__uint128_t)1 << (shift - 1)) - 1 + (value >> shift & 1)) >> shift;
}

static ExtendedFloat MultiplyFloats(ExtendedFloat left, ExtendedFloat right) {
  const __uint128_t product = (__uint128_t)left.significand * right.significand;
  const int shift = product >> 127 != 0 ? 64 : 63;
  const __uint128_t rounded = ShiftRightAndRound(product, shift);
  const int carry = (int)(rounded >> 64);
  return (ExtendedFloat){rounded >> carry, left.exponent + right.exponent + shift + carry};
}

static double ConvertToDouble(ExtendedFloat value) {
  enum { kDroppedBitCount = 11, kMinExponent = -1074, kZeroShift = 65 };
  static const ExtendedFloat kMaxDouble = {UINT64_MAX << kDroppedBitCount, 960};
  if (IsLess(kMaxDouble, value)) return INFINITY;
  const int shift = MAX(kDroppedBitCount, kMinExponent - value.exponent);
  if (shift >= kZeroShift) return 0;
  const uint64_t rounded = ShiftRightAndRound(value.significand, shift);
  return ldexp((double)rounded, value.exponent + shift);
}

// Returns `digits` * 10^`exponent`.
static double ComposeDouble(uint64_t digits, int exponent) {
  enum { kMaxRelevantExponent = 400 };
  if (digits == 0) return 0;
  for (; exponent > 0 && digits < UINT64_MAX / 10; --exponent) digits *= 10;
  for (; exponent < 0 && digits % 10 == 0; ++exponent) digits /= 10;
  ExtendedFloat value = MakeExtendedFloat(digits, 0);
  int remaining_exponent = MIN(abs(exponent), kMaxRelevantExponent);
  for (int index = 0; index < ArraySize(kScalingSteps); ++index) {
    const ScalingStep* const step = &kScalingSteps[index];
    for (; remaining_exponent >= step->decimal_exponent;
         remaining_exponent -= step->decimal_exponent)
      value = MultiplyFloats(value, exponent > 0 ? step->factor : step->reciprocal);
  }
  return ConvertToDouble(value);
}

// `text` follows the letter of an exponent.
static int ParseExponent(const char* text) {
  enum { kMaxExponent = 10000 };
  const int sign = *text == '-' ? -1 : 1;
  if (!sqlite3Isdigit(*text)) ++text;
  int exponent = 0;
  for (; sqlite3Isdigit(*text); ++text)
    exponent = exponent < kMaxExponent ? 10 * exponent + (*text - '0') : kMaxExponent;
  return sign * exponent;
}

bool ParseElement(const char* text, double* value) {
  // This checks the syntax, and determines the sign.
  if (sqlite3AtoF(text, value) <= 0) return false;
  if (!shared_state.uses_revised_extensions) return true;
  while (!sqlite3Isdigit(*text) && *text != '.') ++text;
  uint64_t digits = 0;
  int exponent = 0;
  for (bool is_fraction = false; sqlite3Isdigit(*text) || *text == '.'; ++text) {
    if (*text == '.') {
      is_fraction = true;
    } else if (digits < (UINT64_MAX - 9) / 10) {
      digits = 10 * digits + (*text - '0');
      exponent -= is_fraction;
    } else {
      exponent += !is_fraction;
    }
  }
  if (*text == 'e' || *text == 'E') exponent += ParseExponent(text + 1);
  *value = copysign(ComposeDouble(digits, exponent), *value);
  return true;
}

// Returns the first 18 or 19 digits of the positive `number`, and their decimal `exponent`.
static uint64_t ScaleToInteger(double number, int* exponent) {
  enum { kPrecisionBits = 53 };
  int binary_exponent = 0;
  const uint64_t significand = (uint64_t)ldexp(frexp(number, &binary_exponent), kPrecisionBits);
  ExtendedFloat value = MakeExtendedFloat(significand, binary_exponent - kPrecisionBits);
  *exponent = 0;
  for (int index = 0; index < ArraySize(kScalingSteps); ++index) {
    const ScalingStep* const step = &kScalingSteps[index];
    for (; !IsLess(value, step->upper_limit); *exponent += step->decimal_exponent)
      value = MultiplyFloats(value, step->reciprocal);
    for (; IsLess(value, step->lower_limit); *exponent -= step->decimal_exponent)
      value = MultiplyFloats(value, step->factor);
  }
  return value.significand >> -value.exponent;
}

double RoundToPrintedDigits(double element) {
  enum { kSevenDigitLimit = 10000000 };
  if (element == 0 || !isfinite(element) || !shared_state.uses_revised_extensions) return element;
  int exponent = 0;
  uint64_t digits = ScaleToInteger(fabs(element), &exponent);
  for (; digits >= kSevenDigitLimit; ++exponent) digits /= 10;
  return copysign(ComposeDouble((digits + 5) / 10, exponent + 1), element);
}
