// The last bit of the host's results depends on its CPU and its C library, but an index needs the
// same on every node. kFunctionRevision therefore uses the guest's C library. Until then, the
// results must equal those of release 0.2.0, which uses the host's.

#include "guest.h"

// `like_matches_blobs` is set exactly with kFunctionRevision.
#define DEFINE_FUNCTION(name, builtin, parameters, ...)                                        \
  double Native##name parameters;                                                              \
  double Compute##name parameters {                                                            \
    return shared_state.like_matches_blobs ? builtin(__VA_ARGS__) : Native##name(__VA_ARGS__); \
  }
#define DEFINE_UNARY_FUNCTION(name, function) \
  DEFINE_FUNCTION(name, __builtin_##function, (double x), x)
#define DEFINE_BINARY_FUNCTION(name, function) \
  DEFINE_FUNCTION(name, __builtin_##function, (double x, double y), x, y)

DEFINE_UNARY_FUNCTION(Acos, acos)
DEFINE_UNARY_FUNCTION(Acosh, acosh)
DEFINE_UNARY_FUNCTION(Asin, asin)
DEFINE_UNARY_FUNCTION(Asinh, asinh)
DEFINE_UNARY_FUNCTION(Atan, atan)
DEFINE_BINARY_FUNCTION(Atan2, atan2)
DEFINE_UNARY_FUNCTION(Atanh, atanh)
DEFINE_UNARY_FUNCTION(Cos, cos)
DEFINE_UNARY_FUNCTION(Cosh, cosh)
DEFINE_UNARY_FUNCTION(Exp, exp)
DEFINE_UNARY_FUNCTION(Log, log)
DEFINE_UNARY_FUNCTION(Log10, log10)
DEFINE_UNARY_FUNCTION(Log2, log2)
DEFINE_BINARY_FUNCTION(Pow, pow)
DEFINE_UNARY_FUNCTION(Sin, sin)
DEFINE_UNARY_FUNCTION(Sinh, sinh)
DEFINE_UNARY_FUNCTION(Tan, tan)
DEFINE_UNARY_FUNCTION(Tanh, tanh)
