#pragma once

namespace wakedb {

// Makes OpenSSL allocate from AllocationCache. It takes and frees a buffer for each record, so a
// thread's connections then share buffers that stay in the CPU's caches. Has no effect after
// OpenSSL's first allocation.
void InstallOpenSslAllocator();

}  // namespace wakedb
