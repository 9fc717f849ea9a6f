/* Each model tests one macro NO_<RULE> per safety rule. scripts/check-models finds these names and
 * defines at most one of them as 1. */

#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define IS_SUBSET(subset, superset) (((subset) & ~(superset)) == 0)
