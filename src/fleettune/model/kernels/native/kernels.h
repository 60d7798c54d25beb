/* The remaining kernels. Nothing here knows of Python. */
#pragma once

#include "attention.h"
#include "products.h"

/* Forward, or backward if there is a gradient. */
SHARED_KERNEL(normalize, "rrnrrw") {
    const Matrix x = arguments[0], gain = arguments[1], given = arguments[3], start = arguments[4], out = arguments[5];
    REQUIRE(has_shape(gain, 1, x.columns) && alike(x, out) && none_or_alike(given, x) && none_or_alike(start, x));
    EACH_OWN(i, x.rows, 1) {
        const float inverse = 1 / sqrtf(dot(row(x, i), row(x, i), x.columns) / x.columns + *arguments[2].values);
        EACH(j, x.columns) row(out, i)[j] = row(given.values ? given : x, i)[j] * inverse * gain.values[j];
        if (!given.values) continue;
        const float along = dot(row(out, i), row(x, i), x.columns) * inverse * inverse / x.columns;
        EACH(j, x.columns) row(out, i)[j] -= row(x, i)[j] * along - (start.values ? row(start, i)[j] : 0);
    }
    return NULL;
}

KERNEL(add_scaled, "rnw") {
    const Matrix x = arguments[0], sum = arguments[2];
    const float scale = *arguments[1].values;
    REQUIRE(alike(x, sum));
    EACH(j, x.rows * x.columns) sum.values[j] += scale * x.values[j];
    return NULL;
}
