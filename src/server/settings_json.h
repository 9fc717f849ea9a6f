#pragma once

// The settings of a database, and selectors, in the administration API.

#include "database/api/administration.h"
#include "server/json_fields.h"

namespace wakedb {

// The names of the settings, and `other_names`.
FieldNames ListSettingNames(FieldNames other_names = {});

// Ignores other fields. Null selects the default of a field of DatabasePolicy, and keeps any other.
Result<DatabaseSettings> ReadSettings(const Json& object);
// Adds every setting but the primary region and the size limit.
void AddSettings(const DatabaseStatus& status, OrderedJson& object);

Result<DatabaseSelector> ReadSelector(const Json& object);
OrderedJson FormatSelector(const DatabaseSelector& selector);
OrderedJson FormatLabels(const Labels& labels);

}  // namespace wakedb
