/* out = start + a @ b. A panel of b is copied to where it stays in the first cache, and every row of a passes over it. */
#pragma once

#include "matrix.h"

#if defined(__AVX512F__) || defined(__aarch64__)
#define PANEL_VECTORS 4 /* six rows of sums fill 24 of 32 registers */
#else
#define PANEL_VECTORS 2 /* or 12 of 16 */
#endif
#ifndef PANEL_DEPTH
#define PANEL_DEPTH 128
#endif
#define TALLEST 8

/* A square of LANES, turned over in registers. */
INLINE void transpose_square(const float *from, Index from_down, Vector *to, Index to_down) {
    Vector square[LANES], zipped[LANES];
    UNROLLED for (int i = 0; i < LANES; i++) square[i] = *(const Vector *)(from + i * from_down);
    UNROLLED for (int round = 0; round < __builtin_ctz(LANES); round++) {
        UNROLLED for (int i = 0; i < LANES / 2; i++) {
            zipped[2 * i] = SHUFFLE(square[i], square[i + LANES / 2], ZIP(0));
            zipped[2 * i + 1] = SHUFFLE(square[i], square[i + LANES / 2], ZIP(LANES / 2));
        }
        UNROLLED for (int i = 0; i < LANES; i++) square[i] = zipped[i];
    }
    UNROLLED for (int i = 0; i < LANES; i++) to[i * to_down] = square[i];
}

/* Lays b out row after row, each padded with zeros to whole vectors. */
INLINE void pack(Matrix b, int vectors, Vector *panel) {
    Index k = 0;
    if (b.across == 1 && b.columns == vectors * LANES) {
        for (; k < b.rows; k++)
            UNROLLED for (int v = 0; v < vectors; v++) panel[k * vectors + v] = ((const Vector *)row(b, k))[v];
    } else if (b.down == 1 && b.columns == vectors * LANES) {
        k = b.rows / LANES * LANES;
        for (int v = 0; v < vectors; v++)
            for (Index i = 0; i < k; i += LANES)
                transpose_square(b.values + v * LANES * b.across + i, b.across, panel + i * vectors + v, vectors);
    }
    for (; k < b.rows; k++) {
        UNROLLED for (int v = 0; v < vectors; v++) panel[k * vectors + v] = (Vector){0};
        for (Index j = 0; j < b.columns; j++) ((float *)(panel + k * vectors))[j] = row(b, k)[j * b.across];
    }
}

/* Up to `height` rows of out, summed in registers. Past a's last row it repeats that row and stores nothing. */
INLINE void multiply_tile(Matrix a, const Vector *panel, Matrix start, Matrix out, int height, int vectors) {
    const float *a_rows[TALLEST];
    Vector sums[TALLEST][PANEL_VECTORS];
    UNROLLED for (int i = 0; i < height; i++) {
        a_rows[i] = row(a, LESSER(i, a.rows - 1));
        UNROLLED for (int v = 0; v < vectors; v++) {
            sums[i][v] = (Vector){0};
            __builtin_prefetch(row(out, i) + v * LANES);
            if (start.values) __builtin_prefetch(row(start, i) + v * LANES);
        }
    }
    _Pragma("GCC unroll 2") for (Index k = 0; k < a.columns; k++)
        UNROLLED for (int i = 0; i < height; i++)
            UNROLLED for (int v = 0; v < vectors; v++) sums[i][v] += a_rows[i][k * a.across] * panel[k * vectors + v];

    if (out.columns == vectors * LANES) {
        UNROLLED for (int i = 0; i < height; i++)
            if (i < a.rows) UNROLLED for (int v = 0; v < vectors; v++) {
                if (start.values) sums[i][v] += ((Vector *)row(start, i))[v];
                ((Vector *)row(out, i))[v] = sums[i][v];
            }
        return;
    }
    Vector spilled[TALLEST][PANEL_VECTORS];
    UNROLLED for (int i = 0; i < height; i++) UNROLLED for (int v = 0; v < vectors; v++) spilled[i][v] = sums[i][v];
    for (Index i = 0; i < a.rows; i++)
        for (Index j = 0; j < out.columns; j++)
            row(out, i)[j] = ((float *)spilled[i])[j] + (start.values ? row(start, i)[j] : 0);
}

INLINE Matrix part_if_any(Matrix m, Index first_row, Index rows, Index first_column, Index columns) {
    return m.values ? part(m, first_row, rows, first_column, columns) : m;
}

INLINE void multiply_panel(Matrix a, Matrix b, Matrix start, Matrix out, int height, int vectors) {
    Vector panel[PANEL_DEPTH * PANEL_VECTORS] __attribute__((aligned(64)));
    pack(b, vectors, panel);
    for (Index i = 0; i < a.rows; i += height) {
        Index rows = LESSER(height, a.rows - i);
        multiply_tile(part(a, i, rows, 0, a.columns), panel, part_if_any(start, i, rows, 0, b.columns),
                      part(out, i, rows, 0, b.columns), height, vectors);
    }
}

static const Matrix ZERO = {0};

/* a and b may have any strides. start is ZERO, out itself, or another matrix of out's shape. */
static void multiply(Matrix a, Matrix b, Matrix start, Matrix out) {
    for (Index k = 0; k < b.rows; k += PANEL_DEPTH, start = out) {
        Index depth = LESSER(PANEL_DEPTH, b.rows - k), columns;
        for (Index j = 0; j < b.columns; j += columns) {
            Index left = b.columns - j;
            int vectors = left > (PANEL_VECTORS - 1) * LANES ? PANEL_VECTORS : left > LANES ? 2 : 1;
            columns = LESSER(vectors * LANES, left);
            Matrix a_part = part(a, 0, a.rows, k, depth), b_part = part(b, k, depth, j, columns);
            Matrix start_part = part_if_any(start, 0, a.rows, j, columns), out_part = part(out, 0, a.rows, j, columns);
            if (vectors == PANEL_VECTORS && a.rows <= 16) /* an adapter's rank, which six does not divide */
                multiply_panel(a_part, b_part, start_part, out_part, 4, PANEL_VECTORS);
            else if (vectors == PANEL_VECTORS)
                multiply_panel(a_part, b_part, start_part, out_part, 6, PANEL_VECTORS);
            else if (vectors == 2)
                multiply_panel(a_part, b_part, start_part, out_part, TALLEST, 2);
            else
                multiply_panel(a_part, b_part, start_part, out_part, TALLEST, 1);
        }
    }
}
