/* Memory that a kernel will soon need. A server's graphs and weights are far from the cache when their turn comes,
   and a matrix product leaves the memory bus idle, so the product fetches them as it goes. Only speed depends on it. */
#pragma once

#include "matrix.h"

#define ERRANDS 16
#define LINE 16 /* floats in a cache line */

typedef struct {
    const float *next[ERRANDS], *end[ERRANDS];
    int current, count;
} Errands;

INLINE void fetch_soon(Errands *errands, const float *values, Index count) {
    if (errands->current == errands->count) errands->current = errands->count = 0;
    if (!values || count <= 0 || errands->count == ERRANDS) return;
    errands->next[errands->count] = values;
    errands->end[errands->count++] = values + count;
}

INLINE void fetch_rows_soon(Errands *errands, Matrix m, Index first, Index rows) {
    if (m.values && first < m.rows) fetch_soon(errands, row(m, first), LESSER(rows, m.rows - first) * m.down);
}

/* Where a loop of so many turns should start to fetch, a line each turn, or NULL. */
INLINE const float *take_errand(Errands *errands, Index turns) {
    if (!errands || errands->current == errands->count) return NULL;
    const float *from = errands->next[errands->current];
    errands->next[errands->current] += turns * LINE;
    errands->current += errands->next[errands->current] >= errands->end[errands->current];
    return from;
}
