#pragma once

namespace wakedb {

// Encodes a layer with overflow chains and scattered keys, and reads every page back.
void RunLayerTarget();

}  // namespace wakedb
