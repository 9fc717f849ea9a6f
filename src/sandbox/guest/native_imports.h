#pragma once

// The imports that run on the guest's stack. The translated module starts with this header, so they
// are inlined. They take no lock and keep no state, so a signal can suspend or end them anywhere.

#include <math.h>

#include "module.h"

#ifdef AVOID_INTERCEPTORS
// ThreadSanitizer's versions of these functions take locks and expect to return.
#include <dlfcn.h>

static typeof(memcmp)* libc_memcmp;
static typeof(memmove)* libc_memmove;
static typeof(memset)* libc_memset;

__attribute__((constructor)) static void ResolveLibcFunctions(void) {
  void* const libc = dlopen("libc.so.6", RTLD_NOW);
  libc_memcmp = dlsym(libc, "memcmp");
  libc_memmove = dlsym(libc, "memmove");
  libc_memset = dlsym(libc, "memset");
}

#define memcmp libc_memcmp
#define memmove libc_memmove
#define memset libc_memset
#endif

// Weak, because each part of the module has a copy.
#define DEFINE_IMPORT __attribute__((weak, always_inline))

// The guest's import module "env". The host defines it as the instance itself.
struct w2c_env {
  w2c_guest module;
};

DEFINE_IMPORT u32 w2c_env_NativeCompareMemory(struct w2c_env* env, u32 left, u32 right, u32 size) {
  const wasm_rt_memory_t* const memory = &env->module.w2c_memory;
  if ((u64)(left > right ? left : right) + size > memory->size) wasm_rt_trap(WASM_RT_TRAP_OOB);
  return memcmp(memory->data + left, memory->data + right, size);
}

DEFINE_IMPORT void w2c_env_NativePrefetchMemory(struct w2c_env* env, u32 address, u32 size) {
  const u8* const data = env->module.w2c_memory.data;
  size += address % 64;
  for (u32 offset = 0; offset < size; offset += 64) __builtin_prefetch(data + (address + offset));
}

#define DEFINE_UNARY_IMPORT(name, function) \
  DEFINE_IMPORT f64 w2c_env_Native##name(struct w2c_env* env, f64 x) { return function(x); }
#define DEFINE_BINARY_IMPORT(name, function)                                  \
  DEFINE_IMPORT f64 w2c_env_Native##name(struct w2c_env* env, f64 x, f64 y) { \
    return function(x, y);                                                    \
  }

DEFINE_UNARY_IMPORT(Acos, acos)
DEFINE_UNARY_IMPORT(Acosh, acosh)
DEFINE_UNARY_IMPORT(Asin, asin)
DEFINE_UNARY_IMPORT(Asinh, asinh)
DEFINE_UNARY_IMPORT(Atan, atan)
DEFINE_BINARY_IMPORT(Atan2, atan2)
DEFINE_UNARY_IMPORT(Atanh, atanh)
DEFINE_UNARY_IMPORT(Cos, cos)
DEFINE_UNARY_IMPORT(Cosh, cosh)
DEFINE_UNARY_IMPORT(Exp, exp)
DEFINE_UNARY_IMPORT(Log, log)
DEFINE_UNARY_IMPORT(Log10, log10)
DEFINE_UNARY_IMPORT(Log2, log2)
DEFINE_BINARY_IMPORT(Pow, pow)
DEFINE_UNARY_IMPORT(Sin, sin)
DEFINE_UNARY_IMPORT(Sinh, sinh)
DEFINE_UNARY_IMPORT(Tan, tan)
DEFINE_UNARY_IMPORT(Tanh, tanh)
