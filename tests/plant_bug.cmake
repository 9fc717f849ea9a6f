# Copies INPUT to OUTPUT, with its only occurrence of ORIGINAL replaced by REPLACEMENT.
file(READ ${INPUT} source)
string(FIND "${source}" "${ORIGINAL}" first_offset)
string(FIND "${source}" "${ORIGINAL}" last_offset REVERSE)
if(first_offset EQUAL -1 OR NOT first_offset EQUAL last_offset)
  message(FATAL_ERROR "Expected exactly one '${ORIGINAL}' in ${INPUT}. "
    "Update the planted bug in tests/history or tests/simulation.")
endif()
string(REPLACE "${ORIGINAL}" "${REPLACEMENT}" source "${source}")
file(WRITE ${OUTPUT} "${source}")
