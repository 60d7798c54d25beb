/* Causal attention in float32, for one head and a few queries at a time.

   Weights are held with a key in each row and the queries across it, so the softmax runs down the columns and no sum
   crosses a vector's lanes. */
#pragma once

#include "matrix.h"

#define QUERIES (2 * LANES)

/* out = a @ b, or a's transpose @ b, added to what out holds if so asked. */
INLINE void multiply_floats(Matrix a, bool turned, Matrix b, bool adding, Matrix out) {
    enum { TALL = REGISTERS / 4 };
    const Index down = turned ? 1 : a.down, across = turned ? a.down : 1, depth = turned ? a.rows : a.columns;
    for (Index i = 0; i < out.rows; i += TALL)
        for (Index j = 0; j < out.columns / LANES; j += 2) {
            Vector sums[TALL][2] = {0};
            const float *left = a.values + i * down; /* scratch has room for a whole tile's rows */
            for (Index k = 0; k < depth; k++, left += across)
                UNROLLED(r, TALL)
                    UNROLLED(v, 2) sums[r][v] += left[r * down] * vectors(b, k)[j + v];
            UNROLLED(r, TALL) {
                if (i + r == out.rows) break;
                UNROLLED(v, 2)
                    vectors(out, i + r)[j + v] = sums[r][v] + (adding ? vectors(out, i + r)[j + v] : (Vector){0});
            }
        }
}

/* out[key][query] = keys @ queries.T. */
static Matrix pair_up(Matrix keys, Matrix queries, Matrix turned, Matrix out) {
    UNROLLED(half, 2) transpose(rows_of(queries, half * LANES, LANES), turned.values + half * LANES, QUERIES);
    multiply_floats(keys, false, turned, false, out = rows_of(out, 0, keys.rows));
    return out;
}

/* The first query is `behind` places after the first key. */
static void softmax_columns(Matrix scores, int behind, int window) {
    float(*restrict weights)[QUERIES] = (void *)scores.values, peak[QUERIES], total[QUERIES];
    EACH(i, QUERIES) peak[i] = -INFINITY, total[i] = 0;
    for (int j = 0; j < scores.rows; j++) {
        if (j > behind || behind + QUERIES - j > window)
            EACH(i, QUERIES) weights[j][i] = (unsigned)(behind + (int)i - j) < window ? weights[j][i] : -INFINITY;
        EACH(i, QUERIES) peak[i] = GREATER(weights[j][i], peak[i]);
    }
    for (Index j = 0; j < scores.rows; j++)
        EACH(i, QUERIES) total[i] += weights[j][i] = exponential(weights[j][i] - peak[i]);
    EACH(i, QUERIES) total[i] = 1 / total[i];
    for (Index j = 0; j < scores.rows; j++)
        EACH(i, QUERIES) weights[j][i] *= total[i];
}

static void softmax_gradient(Matrix weights, Matrix slopes) {
    Vector mean[2] = {0};
    for (Index j = 0; j < weights.rows; j++)
        UNROLLED(v, 2) mean[v] += vectors(weights, j)[v] * vectors(slopes, j)[v];
    for (Index j = 0; j < weights.rows; j++)
        UNROLLED(v, 2) vectors(slopes, j)[v] = (vectors(slopes, j)[v] - mean[v]) * vectors(weights, j)[v];
}

/* RoPE on one head of one position, scaled `by` so much. A negative number turns back, for the gradient. */
INLINE void turn(const float *from, const Matrix *angles, Index place, float by, bool adding, float *to) {
    const Index half = angles[0].columns / LANES;
    for (Index j = 0; j < half; j++) {
        const Vector cosine = vectors(angles[0], place)[j] * fabsf(by), sine = vectors(angles[1], place)[j] * by;
        const Vector first = ((const Vector *)from)[j], second = ((const Vector *)from)[half + j];
        Vector *out = (Vector *)to + j;
        out[0] = first * cosine - second * sine + (adding ? out[0] : (Vector){0});
        out[half] = second * cosine + first * sine + (adding ? out[half] : (Vector){0});
    }
}

/* A head's values lie a row apart, which the processor does not foresee. So the next example's are asked for early. */
INLINE void fetch(const float *values, Index count) {
    for (Index j = 0; j < count; j += 16) __builtin_prefetch(values + j, 0, 2);
}

/* Forward into `attended`, or backward from it if there are gradients to fill. Each row of `examples` has a length,
   how many first positions are the example before's, and how many last ones ask. */
SHARED_KERNEL(attend, "rrrrrrnnnwwww") {
    const Matrix q = arguments[0], k = arguments[1], v = arguments[2], examples = arguments[3], *angles = &arguments[4];
    const Matrix attended = arguments[9], dq = arguments[10], dk = arguments[11], dv = arguments[12];
    const float scale = *arguments[6].values, cap = *arguments[8].values;
    const Index window = *arguments[7].values, width = 2 * angles[0].columns;
    REQUIRE(width > 0 && width % QUERIES == 0 && alike(angles[0], angles[1]) && examples.columns == 3 && window > 0);
    REQUIRE(k.columns > 0 && k.columns % width == 0 && q.columns % k.columns == 0 && alike(k, v) && alike(q, attended));
    REQUIRE(!dq.values || (alike(dq, q) && alike(dk, k) && alike(dv, v)));
    Index longest = 0, all_keys = 0, all_queries = 0;
    for (Index i = 0, before = 0; i < examples.rows; i++) {
        const Index length = row(examples, i)[0], shared = row(examples, i)[1], asking = row(examples, i)[2];
        REQUIRE(0 < length && length <= angles[0].rows && 0 <= shared && shared <= before && 0 < asking &&
                asking <= length - shared);
        longest = GREATER(longest, length), all_keys += length - shared, all_queries += asking, before = length;
    }
    REQUIRE(all_keys == k.rows && all_queries == q.rows && 0 < all_keys && all_keys < 1 << 24);
    const Index room = longest + 8, sharers = q.columns / k.columns;
    SCRATCH(path, 1, longest); /* the row of each of this example's places */
    SCRATCH(keyed, 4 * room, width);
    SCRATCH(asked, 2 * QUERIES, width);
    SCRATCH(pairs, 3 * room, QUERIES); /* the weights, their slopes, and the cap's */
    SCRATCH(turned, width, QUERIES);
    for (Index i = 0, next_key = 0, next_query = 0; i < examples.rows; next_query += (Index)row(examples, i++)[2]) {
        const Index length = row(examples, i)[0], shared = row(examples, i)[1], silent = length - row(examples, i)[2];
        const Matrix keys = rows_of(keyed, 0, length), values = rows_of(keyed, room, length);
        const Matrix key_slopes = rows_of(keyed, 2 * room, length), value_slopes = rows_of(keyed, 3 * room, length);
        for (Index place = shared; place < length; place++) path.values[place] = next_key++;
        EACH_OWN(column, k.columns, width) {
#define KEYED(m) (row(m, path.values[place]) + column)
            for (Index place = 0; place < length; place++) {
                turn(KEYED(k), angles, place, 1, false, row(keys, place));
                fetch(KEYED(k) + length * k.down, width), fetch(KEYED(v) + length * k.down, width);
                if (dq.values) fetch(KEYED(dk), width), fetch(KEYED(dv), width);
                memcpy(row(values, place), KEYED(v), 4 * width);
            }
            if (dq.values)
                memset(key_slopes.values, 0, 4 * length * width), memset(value_slopes.values, 0, 4 * length * width);
            for (Index head = column * sharers; head < (column + width) * sharers; head += width)
                /* From the end, so that the short run of queries is the one with the fewest keys. */
                for (Index end = length; end > silent; end -= QUERIES) {
                    const Index first = GREATER(silent, end - QUERIES), count = end - first,
                                from = GREATER(0, first + 1 - window);
#define ASKED(m) ((Matrix){row(m, next_query + first - silent) + head, count, width, m.down})
#define SEEN(m) rows_of(m, from, end - from)
                    const Matrix queries = rows_of(asked, 0, count), query_slopes = rows_of(asked, QUERIES, count);
                    for (Index j = 0; j < count; j++)
                        turn(row(ASKED(q), j), angles, first + j, scale, false, row(queries, j));
                    for (Index j = 0; j < count; j++) {
                        const Index later = j + length - silent;
                        fetch(row(ASKED(q), later), width), fetch(row(ASKED(attended), later), width);
                        if (dq.values) fetch(row(ASKED(dq), j), width);
                    }
                    Matrix weights = pair_up(SEEN(keys), queries, turned, pairs);
                    if (cap) cap_in_place(weights.values, weights.rows * pairs.down, cap, row(pairs, 2 * room));
                    softmax_columns(weights, first - from, window);
                    if (!dq.values) {
                        multiply_floats(weights, true, SEEN(values), false, ASKED(attended));
                        continue;
                    }
                    Matrix slopes = pair_up(SEEN(values), ASKED(attended), turned, rows_of(pairs, room, room));
                    softmax_gradient(weights, slopes);
                    if (cap) EACH(j, slopes.rows * pairs.down) slopes.values[j] *= row(pairs, 2 * room)[j];
                    weights.columns = slopes.columns = count;
                    multiply_floats(slopes, true, SEEN(keys), false, query_slopes);
                    multiply_floats(slopes, false, queries, true, SEEN(key_slopes));
                    multiply_floats(weights, false, ASKED(attended), true, SEEN(value_slopes));
                    for (Index j = 0; j < count; j++)
                        turn(row(query_slopes, j), angles, first + j, -scale, false, row(ASKED(dq), j));
                }
            for (Index place = 0; dq.values && place < length; place++) {
                turn(row(key_slopes, place), angles, place, -1, place < shared, KEYED(dk));
                EACH(j, width) KEYED(dv)[j] = row(value_slopes, place)[j] + (place < shared ? KEYED(dv)[j] : 0);
            }
        }
    }
    return NULL;
}
