/* `add_products` on Intel's matrix unit. It gives the same bits as `tile`, whichever takes a row.

   A register holds 16 rows of 16 words. Panels have that form as they are. An operand's rows do not begin on cache
   lines, so they are copied first. */
#pragma once

#define SQUARE 32 /* of the square of sums that four registers hold */
#define SHALLOW 8 /* a second product's words are a multiple of this, since a rank is padded to 32 */
#define FEW 4     /* rows that are finished at a time */
#define COPIED_WORDS (1 << 17) /* of an operand at a time, so that they stay in the second cache */

#define LOAD(to, from) __asm__ volatile("tileloadd (%0,%1,1), %%tmm" #to : : "r"(from), "r"(64L) : "memory")
/* The same for what is read once, and so must not push the panels out of the first cache. */
#define STREAM(to, from) __asm__ volatile("tileloaddt1 (%0,%1,1), %%tmm" #to : : "r"(from), "r"(64L) : "memory")
#define STORE(from, to) \
    __asm__ volatile("tilestored %%tmm" #from ", (%0,%1,1)" : : "r"(to), "r"(4L * SQUARE) : "memory")
#define ADD_DOTS(sums, operand, panel) __asm__ volatile("tdpbsud %tmm" #panel ", %tmm" #operand ", %tmm" #sums)

/* With fewer rows or words than these, the vector unit is as fast. */
INLINE bool suits_amx(Matrix operand) { return operand.rows >= 16 && depth_of(operand) >= 64; }

/* For each SQUARE rows and each LANES words, two registers' worth, one after another. Missing rows are zero. */
static void copy_for_amx(Matrix operand, Vector *to) {
    const Index steps = depth_of(operand) / LANES;
    for (Index i = 0; i < rounded_up(operand.rows, SQUARE); i++)
        for (Index k = 0; k < steps; k++)
            to[(i / SQUARE * steps + k) * SQUARE + i % SQUARE] =
                i < operand.rows ? vectors(operand, i)[k] : (Vector){0};
}

/* Adds row `i` of a product, at two vectors of columns from `j` on, given the sums of its levels' products. */
INLINE void add_row(const Product *p, Index i, Index j, const Integers sums[2], Vector totals[2]) {
    const Index depth = depth_of(p->operand);
    UNROLLED(v, 2) {
        const Integers own = (Integers)((Words)sums[v] - OFFSET * ((Word *)row(p->operand, i))[depth + 1]);
        totals[v] = plus_scaled(totals[v], own, vectors(p->panels, j + v)[depth] * scale_of(p->operand, i));
    }
}

/* The rows of out = start + the products that wait to be finished, at two vectors of columns from `j` on. */
typedef struct {
    __attribute__((aligned(64))) Integers sums[SQUARE][2]; /* the first product's */
    const Product *products;
    int count;
    Matrix start, out;
    Index next, end, j;
} Unfinished;

/* Finishes a few rows. Any second product is too shallow for the matrix unit. */
static void finish_rows(Unfinished *u) {
    const Product deep = u->products[0], shallow = u->products[u->count - 1];
    const Matrix start = u->start, out = u->out;
    const Index first = u->next, j = u->j, depth = u->count > 1 ? depth_of(shallow.operand) : 0;
    Integers more[FEW][2] = {0};
    for (Index k = 0; k < depth; k += SHALLOW)
        UNROLLED(step, SHALLOW) UNROLLED(r, FEW) {
            const Words word = (Words){0} + ((Word *)row(shallow.operand, LESSER(first + r, out.rows - 1)))[k + step];
            UNROLLED(v, 2) more[r][v] = add_dots(more[r][v], ((Words *)row(shallow.panels, j + v))[k + step], word);
        }
    UNROLLED(r, FEW) {
        const Index i = first + r;
        if (i == out.rows) break;
        Vector totals[2];
        UNROLLED(v, 2) totals[v] = start.values ? vectors(start, i)[j + v] : (Vector){0};
        add_row(&deep, i, j, u->sums[i % SQUARE], totals);
        if (depth) add_row(&shallow, i, j, more[r], totals);
        UNROLLED(v, 2) {
            vectors(out, i)[j + v] = totals[v];
            __builtin_prefetch(vectors(out, i) + j + 2 + v, 1, 2);
            if (start.values) __builtin_prefetch(vectors(start, i) + j + 2 + v, 0, 2);
        }
    }
    u->next += FEW;
}

/* Sums a square of so many rows into `u`. The two units work side by side, so meanwhile it finishes the square that
   was there. It also fetches from `ahead` on, so many `lines` at each turn. */
INLINE void sum_square(const Vector *copied, Index rows, Matrix panels, Index steps, const float *ahead, Index lines,
                       Unfinished *u) {
    __asm__ volatile("tilezero %tmm0; tilezero %tmm1; tilezero %tmm2; tilezero %tmm3");
    for (Index k = 0, first = u->next; k < steps; k++) {
        STREAM(4, copied + k * SQUARE);
        LOAD(6, vectors(panels, 0) + k * LANES);
        ADD_DOTS(0, 4, 6);
        LOAD(7, vectors(panels, 1) + k * LANES);
        ADD_DOTS(1, 4, 7);
        if (rows > LANES) {
            STREAM(5, copied + k * SQUARE + LANES);
            ADD_DOTS(2, 5, 6);
            ADD_DOTS(3, 5, 7);
        }
        for (Index line = 0; line < lines; line++) __builtin_prefetch(ahead += LANES, 0, 2);
        while (u->next < u->end && (u->next - first) * steps < (k + 1) * SQUARE) finish_rows(u);
    }
    STORE(0, &u->sums[0][0]);
    STORE(1, &u->sums[0][1]);
    STORE(2, &u->sums[LANES][0]);
    STORE(3, &u->sums[LANES][1]);
}

static const char *add_products_by_amx(const Product *products, int count, Matrix start, Matrix out) {
    static const struct {
        uint8_t palette, reserved[15];
        uint16_t bytes[16];
        uint8_t rows[16];
    } shapes = {1, {0}, {64, 64, 64, 64, 64, 64, 64, 64}, {16, 16, 16, 16, 16, 16, 16, 16}};
    const Index depth = depth_of(products->operand), steps = depth / LANES;
    const Index blocks = (out.rows * depth - 1) / COPIED_WORDS + 1;
    const Index height = rounded_up((out.rows - 1) / blocks + 1, SQUARE);
    SCRATCH(copied, height, depth);
    Unfinished u = {.products = products, .count = count, .start = start, .out = out};
    __asm__ volatile("ldtilecfg %0" : : "m"(shapes));
    for (Index first = 0; first < out.rows; first += height) {
        const Index end = LESSER(first + height, out.rows), squares = (end - first - 1) / SQUARE + 1;
        const Index lines = (2 * LANES - 1) / squares + 1;
        copy_for_amx(rows_of(products->operand, first, height), (Vector *)copied.values);
        for (Index j = 0; j < out.columns / LANES; j += 2)
            for (Index i = first; i < end; i += SQUARE) {
                const Matrix panels = rows_of(products->panels, j, 2);
                const float *ahead = row(panels, 2) + (i - first) / SQUARE * lines * depth;
                sum_square(vectors(copied, i - first), end - i, panels, steps, ahead, lines, &u);
                u.next = i, u.end = LESSER(i + SQUARE, end), u.j = j;
            }
    }
    while (u.next < u.end) finish_rows(&u);
    __asm__ volatile("tilerelease");
    return NULL;
}
