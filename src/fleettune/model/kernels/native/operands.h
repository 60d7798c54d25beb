/* The operands of a layer's and the head's products. An exact build takes them as they are.

   A narrow build rounds them to 16 bits, as bfloat16 or as whole numbers, and still sums in 32. Two neighbours along
   the summed dimension then share one float's place, which is how the processor wants them, so a matrix of such pairs
   is viewed, turned over and fetched like any other. */
#pragma once

#include "multiply.h"

INLINE float *take(float **memory, Index floats) { return (*memory += floats) - floats; }

#if INT16
#include "int16.h"
#elif !BFLOAT16

INLINE Index operand_rows(Index rows) { return rows; }
INLINE Index operand_depth(Index summed) { return summed; }
INLINE Matrix as_right(float **memory, Matrix m) { return m; }
INLINE Matrix as_left(float **memory, Matrix m) { return m; }

#else

/* AMX knows only whole tiles, so operands are padded with zeros, and a result needs room for as many rows. */
INLINE Index operand_rows(Index rows) { return TILED ? whole_vectors(rows) : rows; }
INLINE Index operand_depth(Index summed) { return operand_rows((summed + 1) / 2); }

static Matrix as_right(float **memory, Matrix m) {
    const Index depth = operand_depth(m.rows), down = whole_vectors(m.columns);
    const Matrix pairs = {take(memory, depth * down), depth, m.columns, down, 1};
    const __m512i zip = (__m512i)(__v32hi){ZIP(0), ZIP(8)};
    for (Index i = 0; i < depth; i++) {
        const __mmask16 upper = -(2 * i < m.rows), lower = -(2 * i + 1 < m.rows);
        for (Index j = 0; j < down; j += LANES) {
            const __m512bh both = _mm512_cvtne2ps_pbh(_mm512_maskz_loadu_ps(lower, row(m, 2 * i + 1) + j),
                                                      _mm512_maskz_loadu_ps(upper, row(m, 2 * i) + j));
            _mm512_storeu_si512(row(pairs, i) + j, _mm512_permutexvar_epi16(zip, (__m512i)both));
        }
    }
    return pairs;
}

/* Reads nothing past the last column, where a block may hold anything. */
static Matrix as_left(float **memory, Matrix m) {
    const Index rows = operand_rows(m.rows), depth = operand_depth(m.columns), down = whole_vectors(depth);
    const Matrix pairs = {take(memory, rows * down), rows, depth, down, 1};
    memset(row(pairs, m.rows), 0, (rows - m.rows) * down * sizeof(float));
    if (m.across != 1) {
        transpose(as_right(&(float *){*memory}, transposed(m)), pairs.values, down);
        return pairs;
    }
    for (Index i = 0; i < m.rows; i++)
        for (Index j = 0; j < down; j += LANES) {
            const uint32_t inside = (1ul << LESSER(2 * LANES, m.columns - 2 * j)) - 1;
            const __m512bh both = _mm512_cvtne2ps_pbh(_mm512_maskz_loadu_ps(inside >> LANES, row(m, i) + 2 * j + LANES),
                                                      _mm512_maskz_loadu_ps(inside, row(m, i) + 2 * j));
            _mm512_storeu_si512(row(pairs, i) + j, (__m512i)both);
        }
    return pairs;
}

#endif

#if TILED
#include "amx.h"
#elif !INT16
INLINE void multiply_operands(const Product *products, int count, Matrix start, Matrix out) {
    multiply_all(products, count, &start, &out, BFLOAT16);
}
#endif

/* For products whose terms differ too much in size to share a scale: a whole-number build leaves them in float32. */
INLINE Matrix as_unscaled_left(float **memory, Matrix m) { return BFLOAT16 ? as_left(memory, m) : m; }
INLINE Matrix as_unscaled_right(float **memory, Matrix m) { return BFLOAT16 ? as_right(memory, m) : m; }
INLINE void add_unscaled(Product product, Matrix sum) {
    if (BFLOAT16)
        multiply_operands(&product, 1, sum, sum);
    else
        multiply_all(&product, 1, &sum, &sum, false);
}

/* A value as such a product sees it. */
INLINE float rounded(float x) {
    return BFLOAT16 ? float_of((bits_of(x) + 0x7FFF + (bits_of(x) >> 16 & 1)) & 0xFFFF0000) : x;
}
