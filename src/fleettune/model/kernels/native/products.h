/* The kernels that round to int8 and multiply. `portable.py` says what each computes. */
#pragma once

#include "int8.h"

#define THIN 32 /* a thin matrix's columns are padded to a multiple of this */

SHARED_KERNEL(operand, "rw") {
    const Matrix x = arguments[0], out = arguments[1];
    REQUIRE(is_operand(out, x.rows, x.columns));
    SCRATCH(spare, 1, x.columns);
    EACH_OWN(i, x.rows, 1) rotate_and_round(row(x, i), x.columns, TOP, row(out, i), spare.values);
    return NULL;
}

/* What rounding loses of each row: in panels if it is a weight's, and else in an operand. */
SHARED_KERNEL(remainder_of, "rnw") {
    const Matrix x = arguments[0], out = arguments[2];
    const float top = *arguments[1].values ? 127 : TOP;
    REQUIRE(x.columns % BLOCK == 0 && alike(x, out));
    SCRATCH(rounded, 1, x.columns / 4 + 2);
    EACH_OWN(i, x.rows, 1) {
        float *values = row(out, i);
        rotate_and_round(row(x, i), x.columns, top, rounded.values, values);
        const float scale = scale_of(rounded, 0), inverse = 1 / scale;
        EACH(j, x.columns) values[j] -= (values[j] * inverse + ROUNDER - ROUNDER) * scale;
        rotate(values, values, x.columns, true);
    }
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

SHARED_KERNEL(multiply, "rrrw") {
    const Matrix x = arguments[0], packed = arguments[1], start = arguments[2], out = arguments[3];
    REQUIRE(has_blocks(x) && out.columns % THIN == 0 && out.rows == x.rows && none_or_alike(start, out));
    REQUIRE(has_shape(packed, out.columns, depth_of(x) + 1));
    const Span own = span_of(part, out.columns, out.columns % BLOCK ? THIN : BLOCK); /* whole tiles, if it can */
    Product product = {x, as_panels(rows_of(packed, own.first, own.count))};
    return add_products(&product, 1, columns_of(start, own), columns_of(out, own), NULL);
}

/* Panels for a product with this matrix itself, not its transpose, and the scales of its rows. */
KERNEL(pack_upright, "rww") {
    const Matrix m = arguments[0], out = arguments[1], scales = arguments[2];
    const Index rank = rounded_up(m.rows, THIN);
    REQUIRE(rank && m.columns % BLOCK == 0 && has_shape(out, m.columns, rank / 4 + 1) && has_shape(scales, 1, rank));
    SCRATCH(rounded, m.rows, m.columns / 4 + 2);
    for (Index i = 0; i < m.rows; i++) round_row(row(m, i), m.columns, 127, row(rounded, i));
    interleave(rounded, 0, as_panels(out), scales.values);
    return NULL;
}

/* `up` is None if the factors' product is in the packed matrix already. Each part works `thin` out for itself. */
SHARED_KERNEL(multiply_adapted, "rrrrrrww") {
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
    SCRATCH(thin_again, part.index ? x.rows : 0, rank);
    const Span own = span_of(part, outputs, BLOCK);
    const Matrix panels = as_panels(rows_of(packed, own.first, own.count));
    for (Index i = 0; i < x.rows; i += height) {
        const Matrix some = rows_of(x, i, height), own_thin = rows_of(part.index ? thin_again : thin, i, height);
        const Matrix from = rows_of(columns_of(start, own), i, height), to = rows_of(columns_of(out, own), i, height);
        Product products[] = {{some, panels}, {weights, as_panels(rows_of(up, own.first, own.count))}};
        TRY(add_products(&(Product){some, as_panels(down)}, 1, NONE, own_thin, panels.values));
        if (up.values) round_weights(own_thin, scales.values, weights, spare.values);
        TRY(add_products(products, up.values ? 2 : 1, from, to, NULL));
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
static const char *outer(Matrix thin, Matrix x, Part part, Use *use) {
    enum { RUN = 128 };
    const Span own = span_of(part, use->out.columns, BLOCK);
    const Index rank = rounded_up(use->out.rows, 4), width = own.count;
    REQUIRE(thin.rows > 0 && is_operand(x, thin.rows, use->out.columns) && thin.columns % THIN == 0);
    REQUIRE(rank <= thin.columns);
    use->start = columns_of(use->start, own), use->out = columns_of(use->out, own);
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
        interleave(rows_of(x, first, RUN), own.first, panels, scales);
        round_weights((Matrix){turned.values, rank, count, RUN}, scales, weights, spare);
        for (Index i = 0; i < rank; i += 4)
            use_rows(weights, panels, first ? so_far : NONE, i, first + RUN < x.rows ? &keep : use);
    }
    return NULL;
}

SHARED_KERNEL(sum_outer, "rrw") {
    return outer(arguments[0], arguments[1], part, &(Use){NONE, arguments[2], 1, arguments->values});
}

INLINE void add_atomically(float *total, float more) {
    float old = 0;
    while (!__atomic_compare_exchange(total, &old, &(float){old + more}, true, __ATOMIC_RELAXED, __ATOMIC_RELAXED))
        continue;
}

/* Adds each span of the rows at its scale, or without an `out`, adds to its square. Spans share no rounding. */
SHARED_KERNEL(outers, "rrrwrw") {
    const Matrix thin = arguments[0], x = arguments[1], spans = arguments[2], each = arguments[3];
    const Matrix start = arguments[4], out = arguments[5], shape = {NULL, thin.columns, 4 * depth_of(x)};
    REQUIRE(has_shape(each, 1, spans.rows) && spans.columns == 2 && has_blocks(x) && none_or_alike(start, out));
    for (Index p = 0; p < spans.rows; p++) {
        const float first = row(spans, p)[0], end = row(spans, p)[1];
        REQUIRE(0 <= first && first < end && end <= LESSER(x.rows, thin.rows));
        Use use = {p ? out : start, out.values ? out : shape, out.values ? each.values[p] : 0, row(x, end)};
        TRY(outer(rows_of(thin, first, end - first), rows_of(x, first, end - first), part, &use));
        UNROLLED(v, WIDTH - 1) use.squares[0] += use.squares[1 + v];
        if (!out.values) add_atomically(&each.values[p], sum_of(use.squares[0]));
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
SHARED_KERNEL(gate, "rrnnww") {
    const Matrix gates = arguments[0], ups = arguments[1], saved = arguments[4], out = arguments[5];
    const float linear = *arguments[2].values, cubic = *arguments[3].values;
    REQUIRE(alike(gates, ups) && alike(gates, saved) && is_operand(out, gates.rows, gates.columns));
    SCRATCH(product, 1, gates.columns);
    EACH_OWN(i, gates.rows, 1) {
        EACH(j, gates.columns) {
            const float x = row(gates, i)[j], up = row(ups, i)[j];
            row(saved, i)[j] = float_of(((bits_of(x) + 0x8000) & 0xFFFF0000) | (bits_of(up) + 0x8000) >> 16);
            product.values[j] = x * up / (1 + exponential(-x * (linear + cubic * x * x)));
        }
        rotate_and_round(product.values, product.columns, TOP, row(out, i), product.values);
    }
    return NULL;
}

SHARED_KERNEL(gate_gradient, "rrnnww") {
    const Matrix saved = arguments[0], gradient = arguments[1], *outs = &arguments[4];
    const float linear = *arguments[2].values, cubic = *arguments[3].values;
    REQUIRE(alike(saved, gradient) && is_operand(outs[0], saved.rows, saved.columns) && alike(outs[0], outs[1]));
    SCRATCH(slopes, 2, saved.columns);
    EACH_OWN(i, saved.rows, 1) {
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

enum { LIKELIEST = 8, DRAWN = 8 }; /* a shortlist's tokens */

/* Each word that enters the likeliest, which are in falling order, leaves its place to the one that it pushes out. */
INLINE void swap_in_likeliest(float *logits, Word *words, Index count, float *best, Word *likeliest) {
    for (Index first = 0; first < count; first += LANES) {
        if (sum_of_levels(*(Vector *)(logits + first) > best[LIKELIEST - 1]) == 0) continue;
        for (Index j = first; j < first + LANES; j++) {
            Index at = LIKELIEST - 1;
            const float logit = logits[j];
            const Word word = words[j];
            if (!(logit > best[at])) continue;
            logits[j] = best[at], words[j] = likeliest[at];
            for (; at > 0 && logit > best[at - 1]; at--) best[at] = best[at - 1], likeliest[at] = likeliest[at - 1];
            best[at] = logit, likeliest[at] = word;
        }
    }
}

/* Lays evenly spaced marks along the rest so far, which begins with this run. A mark that falls on a word draws it. */
INLINE void draw(const float *weights, const Word *words, Index count, float rest, float chance, Word *drawn) {
    size_t next = chance * DRAWN;
    float ahead = (chance * DRAWN - next) * rest / DRAWN; /* the weight up to the next mark */
    for (Index first = 0; first < count && rest > 1e-30f; first += LANES) {
        const float after = ahead - sum_of(*(const Vector *)(weights + first));
        if (after >= 0) ahead = after;
        for (Index j = first; after < 0 && j < first + LANES; j++)
            for (ahead -= weights[j]; ahead < 0; ahead += rest / DRAWN) drawn[next++ % DRAWN] = words[j];
    }
}

/* Takes a run of logits into each position's shortlist, and uses them up: `count` words from `first`, then padding. */
SHARED_KERNEL(shortlist_run, "wnnnrwww") {
    const Matrix logits = arguments[0], chances = arguments[4];
    const Matrix tokens = arguments[5], best = arguments[6], rests = arguments[7];
    const Index first = *arguments[1].values, count = *arguments[2].values, columns = logits.columns;
    const float cap = *arguments[3].values;
    REQUIRE(0 < count && count <= columns && columns % LANES == 0 && has_shape(chances, 1, logits.rows));
    REQUIRE(has_shape(tokens, logits.rows, LIKELIEST + DRAWN) && has_shape(best, logits.rows, LIKELIEST));
    REQUIRE(alike(chances, rests));
    SCRATCH(scratch, 1, columns);
    EACH_OWN(i, logits.rows, 1) {
        Word *words = (Word *)scratch.values, *listed = (Word *)row(tokens, i);
        float *x = row(logits, i), last_floor = row(best, i)[LIKELIEST - 1], total = 0;
        if (cap) EACH(j, count) x[j] = soft_cap(x[j], cap);
        EACH(j, columns) words[j] = first + j, x[j] = j < count ? x[j] : -INFINITY;
        swap_in_likeliest(x, words, columns, row(best, i), listed);
        const float floor = row(best, i)[LIKELIEST - 1];
#pragma omp simd reduction(+ : total)
        for (Index j = 0; j < columns; j++) total += x[j] = exponential(x[j] - floor);
        rests.values[i] = rests.values[i] * exponential(last_floor - floor) + total;
        draw(x, words, columns, rests.values[i], chances.values[i], listed + LIKELIEST);
    }
    return NULL;
}
