/* The kernels that round to int8 and multiply. `portable.py` says what each computes. */
#pragma once

#include "int8.h"

#define THIN 32 /* a thin matrix's columns are padded to a multiple of this */

KERNEL(operand, "rw") {
    const Matrix x = arguments[0], out = arguments[1];
    REQUIRE(is_operand(out, x.rows, x.columns));
    SCRATCH(spare, 1, x.columns);
    for (Index i = 0; i < x.rows; i++) rotate_and_round(row(x, i), x.columns, TOP, row(out, i), spare.values);
    return NULL;
}

/* Python knows nothing of lanes, so it holds panels with a row for each column. */
INLINE Matrix as_panels(Matrix m) { return (Matrix){m.values, m.rows / LANES, m.columns * LANES, m.columns * LANES}; }

/* Panels for a product with this matrix's transpose. Columns beyond its rows are zero. */
KERNEL(pack, "rw") {
    const Matrix m = arguments[0], out = arguments[1], panels = as_panels(out);
    const Index depth = m.columns / 4;
    REQUIRE(m.columns % BLOCK == 0 && out.rows % THIN == 0 && out.rows >= m.rows && out.columns == depth + 1);
    SCRATCH(rounded, LANES, depth + 2);
    SCRATCH(spare, 1, m.columns);
    for (Index j = 0; j < panels.rows; j++) {
        const Index count = GREATER(0, LESSER(LANES, m.rows - j * LANES));
        for (Index i = 0; i < count; i++)
            rotate_and_round(row(m, j * LANES + i), m.columns, 127, row(rounded, i), spare.values);
        transpose((Matrix){rounded.values, count, depth, rounded.down}, row(panels, j), LANES);
        for (Index k = 0; k < depth; k++) *(Words *)&vectors(panels, j)[k] ^= OFFSET * 0x01010101;
        for (Index i = 0; i < LANES; i++) row(panels, j)[depth * LANES + i] = i < count ? scale_of(rounded, i) : 0;
    }
    return NULL;
}

KERNEL(multiply, "rrrw") {
    const Matrix x = arguments[0], packed = arguments[1], start = arguments[2], out = arguments[3];
    REQUIRE(has_blocks(x) && out.columns % THIN == 0 && out.rows == x.rows && none_or_alike(start, out));
    REQUIRE(has_shape(packed, out.columns, depth_of(x) + 1));
    return add_products(&(Product){x, as_panels(packed)}, 1, start, out, NULL);
}

/* Panels for a product with this matrix itself, not its transpose, and the scales of its rows. */
KERNEL(pack_upright, "rww") {
    const Matrix m = arguments[0], out = arguments[1], scales = arguments[2];
    const Index rank = rounded_up(m.rows, THIN);
    REQUIRE(rank && m.columns % BLOCK == 0 && has_shape(out, m.columns, rank / 4 + 1) && has_shape(scales, 1, rank));
    SCRATCH(rounded, m.rows, m.columns / 4 + 2);
    for (Index i = 0; i < m.rows; i++) round_row(row(m, i), m.columns, 127, row(rounded, i));
    interleave(rounded, as_panels(out), scales.values);
    return NULL;
}

/* `up` is None if the factors' product is in the packed matrix already. */
KERNEL(multiply_adapted, "rrrrrrww") {
    const Matrix x = arguments[0], packed = arguments[1], down = arguments[2], up = arguments[3], scales = arguments[4];
    const Matrix start = arguments[5], thin = arguments[6], out = arguments[7];
    const Index rank = down.rows, outputs = out.columns;
    REQUIRE(rank > 0 && rank % THIN == 0 && has_blocks(x) && has_shape(thin, x.rows, rank) && outputs % BLOCK == 0);
    REQUIRE(has_shape(packed, outputs, depth_of(x) + 1) && down.columns == packed.columns);
    REQUIRE(!up.values || (has_shape(up, outputs, rank / 4 + 1) && has_shape(scales, 1, rank)));
    REQUIRE(out.rows == x.rows && none_or_alike(start, out));
    /* A matrix that stays in the cache meets a few rows at a time, and a larger one is read as seldom as may be. */
    const Index most = packed.rows * packed.columns <= 1 << 16 ? 48 : 512, blocks = x.rows / most + 1;
    const Index height = rounded_up(x.rows / blocks + 1, HEIGHT);
    SCRATCH(weights, height, rank / 4 + 2);
    SCRATCH(spare, 1, rank);
    for (Index i = 0; i < x.rows; i += height) {
        const Matrix some = rows_of(x, i, height);
        Product products[] = {{some, as_panels(packed)}, {weights, as_panels(up)}};
        TRY(add_products(&(Product){some, as_panels(down)}, 1, NONE, rows_of(thin, i, height), packed.values));
        if (up.values) round_weights(rows_of(thin, i, height), scales.values, weights, spare.values);
        TRY(add_products(products, up.values ? 2 : 1, rows_of(start, i, height), rows_of(out, i, height), NULL));
    }
    return NULL;
}

/* What becomes of a sum of outer products: out = start + scale * it. If `out` is only a shape, it is measured. */
typedef struct {
    Matrix start, out;
    float scale;
    const float *ahead; /* the next span's rows, which are fetched meanwhile */
    Vector squares[WIDTH];
} Use;

/* Four rows of before + weights @ panels. They are so shallow that storing them would cost more than their sums. */
static void use_rows(Matrix weights, Matrix panels, Matrix before, Index i, Use *use) {
    const Index depth = depth_of(weights);
    Use u = *use;
    for (Index j = 0; j < panels.rows; j += WIDTH) {
        Integers sums[4][WIDTH];
        UNROLLED(r, 4)
            UNROLLED(v, WIDTH) sums[r][v] = (Integers)((Words){0} - OFFSET * ((Word *)row(weights, i + r))[depth + 1]);
        Index k = 0;
        do {
            Words loaded[WIDTH];
            __builtin_prefetch(u.ahead += WIDTH * LANES / 8, 0, 2);
            UNROLLED(v, WIDTH) loaded[v] = ((const Words *)row(panels, j + v))[k];
            UNROLLED(r, 4) {
                const Words word = (Words){0} + ((Word *)row(weights, i + r))[k];
                UNROLLED(v, WIDTH) sums[r][v] = add_dots(sums[r][v], loaded[v], word);
            }
        } while (++k < depth);
#ifdef __AVX512VNNI__ /* or GCC keeps two copies of each sum, and spills them */
        UNROLLED(r, 4) UNROLLED(v, WIDTH) __asm__ volatile("" : "+v"(sums[r][v]));
#endif
        UNROLLED(r, 4) {
            if (i + r == u.out.rows) break;
            Vector own[WIDTH] = {0}, from[WIDTH] = {0};
            if (before.values)
                UNROLLED(v, WIDTH) own[v] = vectors(before, i + r)[j + v];
            UNROLLED(v, WIDTH) own[v] += __builtin_convertvector(sums[r][v], Vector) * scale_of(weights, i + r);
            if (!u.out.values) {
                UNROLLED(v, WIDTH) u.squares[v] += own[v] * own[v];
                continue;
            }
            if (u.start.values)
                UNROLLED(v, WIDTH) from[v] = vectors(u.start, i + r)[j + v];
            UNROLLED(v, WIDTH) vectors(u.out, i + r)[j + v] = from[v] + u.scale * own[v];
        }
    }
    *use = u;
}

/* Positions differ much in the size of their gradients, so only a run of them shares a scale.
   The result is left rotated, as `x` is. */
static const char *outer(Matrix thin, Matrix x, Use *use) {
    enum { RUN = 128 };
    const Index rank = rounded_up(use->out.rows, 4), width = use->out.columns;
    REQUIRE(thin.rows > 0 && is_operand(x, thin.rows, width) && thin.columns % THIN == 0 && rank <= thin.columns);
    SCRATCH(turned, thin.columns, RUN);
    SCRATCH(weights, rank, RUN / 4 + 2);
    SCRATCH(panels, width / LANES, (LESSER(RUN, x.rows + 3) / 4 + 1) * LANES);
    SCRATCH(so_far, x.rows > RUN ? rank : 0, width);
    Use keep = {NONE, so_far, 1, row(x, RUN)};
    for (Index first = 0; first < x.rows; first += RUN) {
        const Index depth = LESSER(RUN, x.rows - first + 3) / 4, count = rounded_up(4 * depth, LANES);
        float scales[RUN] = {0}, spare[RUN];
        weights.columns = depth + 2, panels.columns = (depth + 1) * LANES;
        for (Index i = 0; i < count; i += LANES) transpose(rows_of(thin, first + i, LANES), turned.values + i, RUN);
        interleave(rows_of(x, first, RUN), panels, scales);
        round_weights((Matrix){turned.values, rank, count, RUN}, scales, weights, spare);
        for (Index i = 0; i < rank; i += 4)
            use_rows(weights, panels, first ? so_far : NONE, i, first + RUN < x.rows ? &keep : use);
    }
    return NULL;
}

KERNEL(sum_outer, "rrw") { return outer(*arguments, arguments[1], &(Use){NONE, arguments[2], 1, arguments->values}); }

/* Adds each span of the rows at its scale, or without an `out`, adds to its square. Spans share no rounding. */
KERNEL(outers, "rrrwrw") {
    const Matrix thin = arguments[0], x = arguments[1], spans = arguments[2], each = arguments[3];
    const Matrix start = arguments[4], out = arguments[5], shape = {NULL, thin.columns, 4 * depth_of(x)};
    REQUIRE(has_shape(each, 1, spans.rows) && spans.columns == 2 && has_blocks(x) && none_or_alike(start, out));
    for (Index p = 0; p < spans.rows; p++) {
        const float first = row(spans, p)[0], end = row(spans, p)[1];
        REQUIRE(0 <= first && first < end && end <= LESSER(x.rows, thin.rows));
        Use use = {p ? out : start, out.values ? out : shape, each.values[p], row(x, end)};
        TRY(outer(rows_of(thin, first, end - first), rows_of(x, first, end - first), &use));
        UNROLLED(v, WIDTH) each.values[p] += sum_of(use.squares[v]);
    }
    return NULL;
}

KERNEL(rotate_back, "w") {
    const Matrix x = arguments[0];
    REQUIRE(x.columns % BLOCK == 0);
    rotate(x.values, x.values, x.rows * x.columns, true);
    return NULL;
}

/* The activation is x * sigmoid(linear * x + cubic * x³). Each gate and its up are saved as a pair of bfloat16. */
KERNEL(gate, "rrnnww") {
    const Matrix gates = arguments[0], ups = arguments[1], saved = arguments[4], out = arguments[5];
    const float linear = *arguments[2].values, cubic = *arguments[3].values;
    REQUIRE(alike(gates, ups) && alike(gates, saved) && is_operand(out, gates.rows, gates.columns));
    SCRATCH(product, 1, gates.columns);
    for (Index i = 0; i < gates.rows; i++) {
        EACH(j, gates.columns) {
            const float x = row(gates, i)[j], up = row(ups, i)[j];
            row(saved, i)[j] = float_of(((bits_of(x) + 0x8000) & 0xFFFF0000) | (bits_of(up) + 0x8000) >> 16);
            product.values[j] = x * up / (1 + exponential(-x * (linear + cubic * x * x)));
        }
        rotate_and_round(product.values, product.columns, TOP, row(out, i), product.values);
    }
    return NULL;
}

KERNEL(gate_gradient, "rrnnww") {
    const Matrix saved = arguments[0], gradient = arguments[1], *outs = &arguments[4];
    const float linear = *arguments[2].values, cubic = *arguments[3].values;
    REQUIRE(alike(saved, gradient) && is_operand(outs[0], saved.rows, saved.columns) && alike(outs[0], outs[1]));
    SCRATCH(slopes, 2, saved.columns);
    for (Index i = 0; i < saved.rows; i++) {
        EACH(j, saved.columns) {
            const uint32_t pair = bits_of(row(saved, i)[j]);
            const float x = float_of(pair & 0xFFFF0000), up = float_of(pair << 16);
            const float sigmoid = 1 / (1 + exponential(-x * (linear + cubic * x * x))),
                        g = row(gradient, i)[j] * sigmoid;
            row(slopes, 0)[j] = g * up * (1 + x * (1 - sigmoid) * (linear + 3 * cubic * x * x));
            row(slopes, 1)[j] = g * x;
        }
        UNROLLED(k, 2) rotate_and_round(row(slopes, k), saved.columns, TOP, row(outs[k], i), row(slopes, k));
    }
    return NULL;
}

/* A row as a safetensors file stores it: in float32, or else in float16 if `is_half`, or else in bfloat16. */
INLINE void widen(const char *stored, Index size, bool is_half, float *to, Index count) {
    if (size == 4) return (void)memcpy(to, stored, 4 * count);
    EACH(j, count) {
        uint16_t x;
        memcpy(&x, stored + 2 * j, 2);
        const float half = float_of((uint32_t)(x & 0x8000) << 16 | (x & 0x7FFF) << 13) * 0x1p112f;
        to[j] = is_half ? half : float_of((uint32_t)x << 16);
    }
}

/* One run of words in a softmax that goes on over many: updates each position's peak, total and sum of rows, and
   gives the run's weights as an operand. The device subtracts its label's row from the mean, and once the model is
   sure, little is left but that row's rounding. So each likely word is taken out, and added to the sum in float32. */
KERNEL(softmax_run, "wrRnnwwwwn") {
    const Matrix logits = arguments[0], hidden = arguments[1], stored = arguments[2];
    const Matrix peaks = arguments[5], totals = arguments[6], sums = arguments[7], out = arguments[8];
    const Index words = *arguments[3].values, width = hidden.columns;
    REQUIRE(0 < words && words <= logits.columns && width > 0 && is_operand(out, logits.rows, logits.columns));
    REQUIRE(hidden.rows == logits.rows && alike(hidden, sums) && has_shape(peaks, 1, sums.rows) &&
            alike(peaks, totals));
    REQUIRE(stored.columns == 2 * words * width || stored.columns == 4 * words * width);
    const float cap = *arguments[9].values;
    SCRATCH(exact, 1, width);
    SCRATCH(cap_slopes, 1, words);
    for (Index i = 0; i < logits.rows; i++) {
        float *weights = row(logits, i), *sum = row(sums, i), best = -INFINITY, total = 0;
        if (cap) cap_in_place(weights, words, cap, cap_slopes.values);
#pragma omp simd reduction(max : best)
        for (Index j = 0; j < words; j++) best = GREATER(weights[j], best);
        const float peak = GREATER(best, peaks.values[i]), shrink = exponential(peaks.values[i] - peak);
        if (peak != peaks.values[i])
            EACH(j, width) sum[j] *= shrink;
#pragma omp simd reduction(+ : total)
        for (Index j = 0; j < words; j++) total += weights[j] = exponential(weights[j] - peak);
        memset(weights + words, 0, 4 * (logits.columns - words));
        const float likely = (total += shrink * totals.values[i]) / 32;
        for (Index j = exponential(best - peak) > likely ? 0 : words; j < words; j++) {
            if (j % BLOCK == 0 && peak_of(weights + j, BLOCK) <= likely) j += BLOCK - 1;
            if (!(weights[j] > likely)) continue;
            const Index row_bytes = stored.columns / words;
            widen((char *)stored.values + j * row_bytes, row_bytes / width, *arguments[4].values, exact.values, width);
            const float plain = dot(exact.values, row(hidden, i), width), logit = cap ? soft_cap(plain, cap) : plain;
            const float weight = exponential(logit - peak), pull = cap ? weight * cap_slope(logit, cap) : weight;
            EACH(k, width) sum[k] += pull * exact.values[k];
            total += weight - weights[j], weights[j] = 0;
        }
        peaks.values[i] = peak, totals.values[i] = total;
        if (cap) EACH(j, words) weights[j] *= cap_slopes.values[j];
        rotate_and_round(weights, logits.columns, TOP, row(out, i), weights);
    }
    return NULL;
}
