/* The projections and the MLP, a block of positions at a time. interface.py says what each computes.

   A forward kernel leaves what its gradient needs in `saved`, block after block. `scratch` is used again for every
   block, so it stays in the cache. */
#pragma once

#include "block.h"

typedef struct {
    Matrix weight, bias, a, b;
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

/* Enough for any kernel below. */
static Index group_scratch(const Group *group, bool backward) {
    Index size = 4 * group->projections[0].weight.columns * BLOCK;
    for (Index i = 0; i < group->count; i++) {
        const Matrix weight = group->projections[i].weight;
        const Index rank = whole_vectors(group->projections[i].a.rows);
        size += (2 * weight.rows + 2 * rank) * BLOCK + backward * rank * (weight.rows + weight.columns);
    }
    return size;
}

static Index group_saves(const Group *group, Matrix x, bool is_mlp) {
    Index features = is_mlp ? 2 * group->projections[0].weight.rows : 0;
    for (Index i = 0; i < group->count; i++) features += group->projections[i].a.rows;
    return features * BLOCK * blocks_in(x);
}

/* The first projection's product starts at once, so fetching begins a little way in, to stay ahead of it. */
static void fetch_weight_soon(const Projection *p, bool is_first) {
    const Index head_start = is_first * 2048;
    fetch_soon(p->errands, p->weight.values + head_start, p->weight.rows * p->weight.columns - head_start);
}

static void project_block(const Projection *p, Matrix x, float **saved, Matrix start, Matrix y) {
    Matrix thin = take_block(saved, p->a.rows, x.columns);
    multiply(p->a, x, NONE, thin);
    multiply_all((Product[]){{p->weight, x, p->errands}, {transposed(p->b), thin, p->errands}}, 2, &start, &y);
    for (Index i = 0; i < p->bias.columns; i++)
        EACH_POSITION(t) row(y, i)[t] += p->bias.values[i];
}

/* sum += wide @ thin.T */
static void add_outer(Matrix wide, Matrix thin, Matrix sum, float *scratch) {
    Matrix turned = dense(scratch, thin.columns, sum.down);
    transpose(thin, turned.values, turned.down);
    multiply(wide, turned, sum, sum);
}

/* Adds to b's gradient and, unless x_gradient is NONE, gives the input's. Returns what `add_outer` needs for a's. */
static Matrix unproject_block(const Projection *p, Matrix gradient, float **saved, Matrix start, Matrix x_gradient,
                              float **scratch) {
    Matrix thin = take_block(saved, p->a.rows, gradient.columns);
    Matrix thin_gradient = take_block(scratch, thin.rows, thin.columns);
    multiply(p->b, gradient, NONE, thin_gradient);
    const Product products[] = {{transposed(p->weight), gradient, p->errands},
                                {transposed(p->a), thin_gradient, p->errands}};
    if (x_gradient.values) multiply_all(products, 2, &start, &x_gradient);
    add_outer(gradient, thin, p->b_sum, *scratch);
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
    for (Index i = 0; i < group->count; i++) fetch_weight_soon(&group->projections[i], i == 0);
    for (Index first = 0; first < input.rows; first += BLOCK) {
        float *spare = scratch;
        for (Index i = 0; i < group->count; i++) fetch_rows_soon(errands, outputs[i], first, BLOCK);
        fetch_rows_soon(errands, input, first + BLOCK, BLOCK);
        fetch_rows_soon(errands, start, first + BLOCK, BLOCK);
        Matrix x = normalize(&spare, load_block(&spare, input, first), group->norm);
        Matrix residual = start.values ? load_block(&spare, start, first) : NONE;
        for (Index i = 0; i < group->count; i++) {
            Matrix y = {spare, outputs[i].columns, x.columns, BLOCK, 1};
            project_block(&group->projections[i], x, &saved, residual, y);
            store_block(y, outputs[i], first);
        }
    }
}

static void project_gradient(Group *group, Matrix input, const Matrix *gradients, Matrix start, Matrix out,
                             float *saved, float *scratch) {
    Errands *errands = &group->errands;
    open_sums(group, &scratch);
    for (Index i = 0; i < group->count && out.values; i++) fetch_weight_soon(&group->projections[i], i == 0);
    for (Index first = 0; first < input.rows; first += BLOCK) {
        float *spare = scratch;
        fetch_rows_soon(errands, start, first, BLOCK);
        fetch_rows_soon(errands, out, first, BLOCK);
        fetch_rows_soon(errands, input, first + BLOCK, BLOCK);
        for (Index i = 0; i < group->count; i++) fetch_rows_soon(errands, gradients[i], first + BLOCK, BLOCK);
        Matrix x = load_block(&spare, input, first), normed = normalize(&spare, x, group->norm);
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

static void mlp(Group *group, Matrix input, Matrix output, float *saved, float *scratch) {
    const Projection *p = group->projections;
    Errands *errands = &group->errands;
    for (int i = 0; i < 3; i++) fetch_weight_soon(&p[i], i == 0);
    for (Index first = 0; first < input.rows; first += BLOCK) {
        float *spare = scratch;
        fetch_rows_soon(errands, output, first, BLOCK);
        fetch_rows_soon(errands, input, first + BLOCK, BLOCK);
        Matrix x = load_block(&spare, input, first), normed = normalize(&spare, x, group->norm);
        Matrix gate = take_block(&saved, p->weight.rows, x.columns), up = take_block(&saved, gate.rows, x.columns);
        Matrix product = take_block(&spare, gate.rows, x.columns);
        project_block(&p[0], normed, &saved, NONE, gate);
        project_block(&p[1], normed, &saved, NONE, up);
#pragma omp simd
        for (Index j = 0; j < gate.rows * BLOCK; j++)
            product.values[j] = gate.values[j] * up.values[j] / (1 + exponential(-gate.values[j]));
        project_block(&p[2], product, &saved, x, x);
        store_block(x, output, first);
    }
}

static void mlp_gradient(Group *group, Matrix input, Matrix gradients, Matrix out, float *saved, float *scratch) {
    const Projection *p = group->projections;
    Errands *errands = &group->errands;
    const Index each_block = group_saves(group, input, true) / blocks_in(input);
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
        const Index features = p->weight.rows, positions = gradient.columns;
        const float *gate = take_block(&saved, features, positions).values;
        const float *up = take_block(&saved, features, positions).values;
        float *saved_thin = saved;
        saved += (p[0].a.rows + p[1].a.rows) * BLOCK;
        Matrix product = take_block(&spare, features, positions);
        Matrix slopes[2] = {take_block(&spare, features, positions), take_block(&spare, features, positions)};
        Matrix thin = unproject_block(&p[2], gradient, &saved, NONE, product, &spare);
#pragma omp simd
        for (Index j = 0; j < features * BLOCK; j++) { /* the product's gradient comes in, and the product goes out */
            const float sigmoid = 1 / (1 + exponential(-gate[j])), silu = sigmoid * gate[j];
            slopes[0].values[j] = product.values[j] * up[j] * sigmoid * (1 + gate[j] - silu);
            slopes[1].values[j] = product.values[j] * silu;
            product.values[j] = silu * up[j];
        }
        add_outer(product, thin, p[2].a_sum, spare);

        Matrix x = load_block(&spare, input, first), normed = normalize(&spare, x, group->norm);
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
