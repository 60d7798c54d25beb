/* The projections and the MLP, a block of positions at a time. interface.py says what each computes.

   A forward kernel leaves what its gradient needs in `saved`, block after block. `scratch` is used again for every
   block, so it stays in the cache. */
#pragma once

#include "block.h"

typedef struct {
    Matrix weight; /* a left operand, for the direction in which this pass goes */
    Matrix bias, a, b;
    Matrix to_thin, from_thin; /* the factors as left operands, in that direction too */
    Matrix a_gradient, b_gradient;
    Matrix a_sum, b_sum; /* the same over the blocks so far, turned over so that the rank lies across the lanes */
    Errands *errands;    /* its group's */
} Projection;

/* Up to three projections that work together, and the norm before them. */
typedef struct {
    Norm norm;
    Index count;
    Projection projections[3];
    Errands errands;
} Group;

INLINE Index blocks_in(Matrix x) { return (x.rows + BLOCK - 1) / BLOCK; }

INLINE Index inputs_of(const Projection *p) { return p->a.columns; }
INLINE Index outputs_of(const Projection *p) { return p->b.columns; }
INLINE Index thin_rows(const Projection *p) { return operand_rows(p->a.rows); }

/* Enough for any kernel below. A narrow build's operands need more. */
static Index group_scratch(const Group *group, bool backward) {
    Index size = 4 * inputs_of(group->projections) * BLOCK;
    for (const Projection *p = group->projections; p < group->projections + group->count; p++) {
        const Index rank = whole_vectors(p->a.rows);
        size += (2 * outputs_of(p) + 2 * rank) * BLOCK + (backward || NARROW) * rank * (inputs_of(p) + outputs_of(p));
    }
    return (1 + 2 * NARROW) * size;
}

static Index group_saves(const Group *group, Matrix x, bool is_mlp) {
    Index features = is_mlp ? (2 - NARROW) * outputs_of(group->projections) : 0;
    for (Index i = 0; i < group->count; i++) features += thin_rows(&group->projections[i]);
    return features * BLOCK * blocks_in(x);
}

/* The first projection's product starts at once, so fetching begins a little way in, to stay ahead of it. */
static void fetch_weight_soon(const Projection *p, bool is_first) {
    const Index head_start = is_first * 2048;
    fetch_soon(p->errands, p->weight.values + head_start, p->weight.rows * p->weight.down - head_start);
}

static void ready_factors(Group *group, bool backward, float **scratch) {
    for (Projection *p = group->projections; p < group->projections + group->count; p++) {
        p->to_thin = as_left(scratch, backward ? p->b : p->a);
        p->from_thin = as_left(scratch, transposed(backward ? p->a : p->b));
    }
}

/* Takes a right operand through the first factor into `thin` and, unless y is NONE, through the whole matrix. */
static void through(const Projection *p, Matrix x, Matrix thin, Matrix start, Matrix y, float *scratch) {
    multiply_operands(&(Product){p->to_thin, x}, 1, NONE, thin);
    const Product products[] = {{p->weight, x, p->errands}, {p->from_thin, as_right(&scratch, thin), p->errands}};
    if (y.values) multiply_operands(products, 2, start, y);
}

static void project_block(const Projection *p, Matrix x, float **saved, Matrix start, Matrix y, float *scratch) {
    through(p, x, take_block(saved, thin_rows(p), x.columns), start, y, scratch);
    for (Index i = 0; i < p->bias.columns; i++)
        EACH_POSITION(t) row(y, i)[t] += p->bias.values[i];
}

/* sum += wide @ thin.T, where wide is an unscaled left operand. */
static void add_outer(Matrix wide, Matrix thin, Matrix sum, float *scratch) {
    thin = as_unscaled_left(&scratch, thin);
    Matrix turned = dense(scratch, thin.columns, sum.down);
    transpose(thin, turned.values, turned.down);
    add_unscaled((Product){wide, turned}, sum);
}

/* Adds to b's gradient and, unless x_gradient is NONE, gives the input's. Returns what `add_outer` needs for a's. */
static Matrix unproject_block(const Projection *p, Matrix gradient, float **saved, Matrix start, Matrix x_gradient,
                              float **scratch) {
    Matrix thin = take_block(saved, thin_rows(p), gradient.columns);
    Matrix thin_gradient = take_block(scratch, thin.rows, thin.columns);
    float *spare = *scratch;
    Matrix operand = as_right(&spare, gradient);
    through(p, operand, thin_gradient, start, x_gradient, spare);
    spare = *scratch;
    operand = as_unscaled_left(&spare, gradient);
    add_outer(operand, thin, p->b_sum, spare);
    return thin_gradient;
}

static void open_sums(Group *group, float **scratch) {
    for (Projection *p = group->projections; p < group->projections + group->count; p++) {
        const Index rank = whole_vectors(p->a.rows), size = rank * (p->a.columns + p->b.columns);
        p->a_sum = (Matrix){memset(*scratch, 0, size * sizeof(float)), p->a.columns, p->a.rows, rank, 1};
        p->b_sum = (Matrix){*scratch + rank * p->a.columns, p->b.columns, p->b.rows, rank, 1};
        *scratch += size;
    }
}

static void close_sums(const Group *group) {
    for (const Projection *p = group->projections; p < group->projections + group->count; p++) {
        transpose(p->a_sum, p->a_gradient.values, p->a_gradient.down);
        transpose(p->b_sum, p->b_gradient.values, p->b_gradient.down);
    }
}

static void project(Group *group, Matrix input, Matrix start, const Matrix *outputs, float *saved, float *scratch) {
    Errands *errands = &group->errands;
    ready_factors(group, false, &scratch);
    for (Index i = 0; i < group->count; i++) fetch_weight_soon(&group->projections[i], i == 0);
    for (Index first = 0; first < input.rows; first += BLOCK) {
        float *spare = scratch;
        for (Index i = 0; i < group->count; i++) fetch_rows_soon(errands, outputs[i], first, BLOCK);
        fetch_rows_soon(errands, input, first + BLOCK, BLOCK);
        fetch_rows_soon(errands, start, first + BLOCK, BLOCK);
        Matrix x = as_right(&spare, normalize(&spare, load_block(&spare, input, first), group->norm));
        Matrix residual = start.values ? load_block(&spare, start, first) : NONE;
        for (Index i = 0; i < group->count; i++) {
            float *rest = spare;
            Matrix y = take_block(&rest, outputs[i].columns, x.columns);
            project_block(&group->projections[i], x, &saved, residual, y, rest);
            store_block(y, outputs[i], first);
        }
    }
}

static void project_gradient(Group *group, Matrix input, const Matrix *gradients, Matrix start, Matrix out,
                             float *saved, float *scratch) {
    Errands *errands = &group->errands;
    ready_factors(group, true, &scratch);
    open_sums(group, &scratch);
    for (Index i = 0; i < group->count && out.values; i++) fetch_weight_soon(&group->projections[i], i == 0);
    for (Index first = 0; first < input.rows; first += BLOCK) {
        float *spare = scratch;
        fetch_rows_soon(errands, start, first, BLOCK);
        fetch_rows_soon(errands, out, first, BLOCK);
        fetch_rows_soon(errands, input, first + BLOCK, BLOCK);
        for (Index i = 0; i < group->count; i++) fetch_rows_soon(errands, gradients[i], first + BLOCK, BLOCK);
        Matrix x = load_block(&spare, input, first), normed = normalize(&spare, x, group->norm);
        normed = as_unscaled_left(&spare, normed);
        Matrix sum = out.values ? take_block(&spare, x.rows, x.columns) : NONE;
        for (Index i = 0; i < group->count; i++) {
            const Projection *p = &group->projections[i];
            float *rest = spare;
            Matrix gradient = load_block(&rest, gradients[i], first);
            Matrix thin = unproject_block(p, gradient, &saved, i ? sum : NONE, sum, &rest);
            add_outer(normed, thin, p->a_sum, rest);
        }
        if (!out.values) continue;
        normalize_gradient(x, group->norm, sum);
        if (start.values) add_to(sum, load_block(&spare, start, first));
        store_block(sum, out, first);
    }
    close_sums(group);
}

/* A narrow build saves each gate and its up as one pair. */
INLINE float pair(float upper, float lower) {
    return float_of(((bits_of(upper) + 0x8000) & 0xFFFF0000) | (bits_of(lower) + 0x8000) >> 16);
}
INLINE float upper_of(float pair) { return float_of(bits_of(pair) & 0xFFFF0000); }
INLINE float lower_of(float pair) { return float_of(bits_of(pair) << 16); }

static void mlp(Group *group, Matrix input, Matrix output, float *saved, float *scratch) {
    const Projection *p = group->projections;
    const Index features = outputs_of(p);
    Errands *errands = &group->errands;
    ready_factors(group, false, &scratch);
    for (int i = 0; i < 3; i++) fetch_weight_soon(&p[i], i == 0);
    for (Index first = 0; first < input.rows; first += BLOCK) {
        float *spare = scratch;
        fetch_rows_soon(errands, output, first, BLOCK);
        fetch_rows_soon(errands, input, first + BLOCK, BLOCK);
        Matrix x = load_block(&spare, input, first), normed = as_right(&spare, normalize(&spare, x, group->norm));
        float *pairs = saved, **wide = NARROW ? &spare : &saved;
        Matrix gate = take_block(wide, features, x.columns), up = take_block(wide, features, x.columns);
        Matrix product = NARROW ? gate : take_block(&spare, features, x.columns);
        if (NARROW) fetch_soon(errands, take(&saved, features * BLOCK), features * BLOCK);
        project_block(&p[0], normed, &saved, NONE, gate, spare);
        project_block(&p[1], normed, &saved, NONE, up, spare);
#pragma omp simd
        for (Index j = 0; j < features * BLOCK; j++) {
            if (NARROW) pairs[j] = pair(gate.values[j], up.values[j]);
            product.values[j] = gate.values[j] * up.values[j] / (1 + exponential(-gate.values[j]));
        }
        product = as_right(&spare, product);
        project_block(&p[2], product, &saved, x, x, spare);
        store_block(x, output, first);
    }
}

static void mlp_gradient(Group *group, Matrix input, Matrix gradients, Matrix out, float *saved, float *scratch) {
    const Projection *p = group->projections;
    const Index features = outputs_of(p);
    Errands *errands = &group->errands;
    const Index each_block = group_saves(group, input, true) / blocks_in(input);
    ready_factors(group, true, &scratch);
    open_sums(group, &scratch);
    fetch_weight_soon(&p[2], true);
    for (Index first = 0; first < input.rows; first += BLOCK) {
        float *spare = scratch;
        fetch_soon(errands, saved, each_block);
        fetch_rows_soon(errands, input, first, BLOCK);
        fetch_rows_soon(errands, out, first, BLOCK);
        fetch_rows_soon(errands, gradients, first + BLOCK, BLOCK);
        for (int i = 0; i < 2 && first == 0; i++) fetch_weight_soon(&p[i], false);
        Matrix gradient = load_block(&spare, gradients, first);
        const Index positions = gradient.columns;
        const float *gates = take(&saved, (2 - NARROW) * features * BLOCK), *ups = gates + features * BLOCK;
        float *saved_thin = take(&saved, (thin_rows(&p[0]) + thin_rows(&p[1])) * BLOCK);
        Matrix product = take_block(&spare, features, positions);
        Matrix slopes[2] = {take_block(&spare, features, positions), take_block(&spare, features, positions)};
        Matrix thin = unproject_block(&p[2], gradient, &saved, NONE, product, &spare);
#pragma omp simd
        for (Index j = 0; j < features * BLOCK; j++) { /* the product's gradient comes in, and the product goes out */
            const float gate = NARROW ? upper_of(gates[j]) : gates[j], up = NARROW ? lower_of(gates[j]) : ups[j];
            const float sigmoid = 1 / (1 + exponential(-gate)), silu = sigmoid * gate;
            slopes[0].values[j] = product.values[j] * up * sigmoid * (1 + gate - silu);
            slopes[1].values[j] = product.values[j] * silu;
            product.values[j] = silu * up;
        }
        float *rest = spare;
        product = as_unscaled_left(&rest, product);
        add_outer(product, thin, p[2].a_sum, rest);

        Matrix x = load_block(&spare, input, first), normed = normalize(&spare, x, group->norm);
        normed = as_unscaled_left(&spare, normed);
        Matrix sum = take_block(&spare, x.rows, positions);
        for (int i = 0; i < 2; i++) {
            thin = unproject_block(&p[i], slopes[i], &saved_thin, i ? sum : NONE, sum, &spare);
            add_outer(normed, thin, p[i].a_sum, spare);
        }
        normalize_gradient(x, group->norm, sum);
        add_to(sum, gradient);
        store_block(sum, out, first);
    }
    close_sums(group);
}
