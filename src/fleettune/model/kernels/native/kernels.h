/* The remaining kernels, and the list of them all. Nothing here knows of Python. */
#pragma once

#include "attention.h"
#include "products.h"

KERNEL(normalize) {
    const Matrix x = arguments[0], gain = arguments[1], out = arguments[3];
    REQUIRE(has_shape(gain, 1, x.columns) && alike(x, out));
    for (Index i = 0; i < x.rows; i++) {
        const float inverse = 1 / sqrtf(dot(row(x, i), row(x, i), x.columns) / x.columns + *arguments[2].values);
        EACH(j, x.columns) row(out, i)[j] = row(x, i)[j] * inverse * gain.values[j];
    }
    return NULL;
}

KERNEL(normalize_gradient) {
    const Matrix x = arguments[0], gain = arguments[1], gradient = arguments[3], start = arguments[4],
                 out = arguments[5];
    REQUIRE(has_shape(gain, 1, x.columns) && alike(x, gradient) && alike(x, out) && (!start.values || alike(x, start)));
    for (Index i = 0; i < x.rows; i++) {
        const float inverse = 1 / sqrtf(dot(row(x, i), row(x, i), x.columns) / x.columns + *arguments[2].values);
        EACH(j, x.columns) row(out, i)[j] = row(gradient, i)[j] * gain.values[j];
        const float along = dot(row(out, i), row(x, i), x.columns) * inverse * inverse / x.columns;
        EACH(j, x.columns) row(out, i)[j] = (row(out, i)[j] - row(x, i)[j] * along) * inverse;
        if (start.values)
            EACH(j, x.columns) row(out, i)[j] += row(start, i)[j];
    }
    return NULL;
}

KERNEL(add_scaled) {
    const Matrix x = arguments[0], sum = arguments[2];
    const float scale = *arguments[1].values;
    REQUIRE(alike(x, sum));
    EACH(j, x.rows * x.columns) sum.values[j] += scale * x.values[j];
    return NULL;
}

/* One factor. Its rows' mean squares come first, and then its columns'. */
KERNEL(step_factor) {
    const Matrix values = arguments[0], gradient = arguments[1], squares = arguments[2];
    const float blend = *arguments[3].values, rate = *arguments[4].values;
    const float epsilon = *arguments[5].values, floor = *arguments[6].values;
    const Index rank = values.rows, width = values.columns;
    REQUIRE(alike(values, gradient) && has_shape(squares, 1, rank + width));
    SCRATCH(scales, 1, rank + width);
    float *by_row = scales.values, *by_column = memset(by_row + rank, 0, 4 * width), *columns = squares.values + rank;
    for (Index i = 0; i < rank; i++) {
        squares.values[i] += blend * (dot(row(gradient, i), row(gradient, i), width) / width - squares.values[i]);
        const float scale = by_row[i] = 1 / (sqrtf(squares.values[i]) + epsilon);
        EACH(j, width) by_column[j] += (scale * row(gradient, i)[j]) * (scale * row(gradient, i)[j]);
    }
    EACH(j, width) {
        columns[j] += blend * (by_column[j] / rank - columns[j]);
        by_column[j] = rate / sqrtf(columns[j] + floor);
    }
    for (Index i = 0; i < rank; i++)
        EACH(j, width) row(values, i)[j] -= row(gradient, i)[j] * by_row[i] * by_column[j];
    return NULL;
}

/* A letter for each argument: r and w for float32 that is read or written, which may be None; R and W for bytes; n for
 * a number. */
#define EACH_KERNEL(DO)              \
    DO(normalize, "rrnw")            \
    DO(normalize_gradient, "rrnrrw") \
    DO(attend, "rrrrrrnnwwww")       \
    DO(step_factor, "wrwnnnn")       \
    DO(encode_blocks, "rnW")         \
    DO(decode_blocks, "Rnw")         \
    DO(operand, "rw")                \
    DO(pack, "rw")                   \
    DO(multiply, "rrrw")             \
    DO(pack_upright, "rww")          \
    DO(multiply_adapted, "rrrrrrww") \
    DO(rotate_back, "w")             \
    DO(add_scaled, "rnw")            \
    DO(encode_half, "rW")            \
    DO(sum_outer, "rrw")             \
    DO(gate, "rrnnww")               \
    DO(gate_gradient, "rrnnww")      \
    DO(softmax_run, "wrRnnwwww")
#define MOST_ARGUMENTS 12
