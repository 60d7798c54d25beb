/* The softmax-weighted mean of the head's rows, and the log-sum-exp, without ever holding all the logits. */
#pragma once

#include "block.h"

#define WORDS 128 /* of the vocabulary at once: both products find their rows and their logits in the cache */

typedef struct {
    Matrix rows;
    Matrix to_logits, from_logits; /* the rows as a left operand; in bfloat16 also each run of WORDS turned over */
} Head;

INLINE Index head_scratch(Head head) { return 2 * (2 * head.rows.columns + WORDS) * BLOCK; }

/* The device subtracts its label's row, and once the model is sure, little is left but that row's rounding. So the
   likeliest word, whose weight was 1, is taken out of the sum and put back in float32. Returns the weight it gained. */
static float redo_exactly(const float *word, const float *hidden, float peak, float *sum, Index width) {
    float logit = 0;
#pragma omp simd reduction(+ : logit)
    for (Index j = 0; j < width; j++) logit += word[j] * hidden[j];
    const float weight = exponential(logit - peak);
#pragma omp simd
    for (Index j = 0; j < width; j++) sum[j] += weight * word[j] - rounded(word[j]);
    return weight - 1;
}

static void predict(Head head, Matrix hidden, Matrix mean_rows, float *log_sum_exp, float *scratch) {
    const Index width = hidden.columns;
    for (Index first = 0; first < hidden.rows; first += BLOCK) {
        float *spare = scratch, peak[BLOCK], last_peak[BLOCK], shrink[BLOCK], total[BLOCK] = {0};
        int likeliest[BLOCK] = {0};
        Matrix x = as_right(&spare, load_block(&spare, hidden, first)), sum = take_block(&spare, width, x.columns);
        memset(sum.values, 0, sum.rows * BLOCK * sizeof(float));
        EACH_POSITION(t) peak[t] = -INFINITY;
        for (int word = 0; word < head.rows.rows; word += WORDS) {
            float *rest = spare;
            Matrix logits = rows_of(take_block(&rest, WORDS, x.columns), 0, LESSER(WORDS, head.rows.rows - word));
            Matrix to = rows_of(head.to_logits, word, logits.rows);
            Matrix from = BFLOAT16 ? part(head.from_logits, word / WORDS * width, width, 0, operand_depth(logits.rows))
                                   : transposed(rows_of(head.rows, word, logits.rows));
            Errands errands = {0};
            if (NARROW) fetch_rows_soon(&errands, BFLOAT16 ? from : transposed(from), 0, BFLOAT16 ? width : WORDS);
            fetch_rows_soon(&errands, head.to_logits, word + WORDS, WORDS);
            multiply_operands(&(Product){to, x, &errands}, 1, NONE, logits);
            EACH_POSITION(t) last_peak[t] = peak[t];
            for (int i = 0; i < logits.rows; i++)
                EACH_POSITION(t) {
                    if (NARROW) likeliest[t] = row(logits, i)[t] > peak[t] ? word + i : likeliest[t];
                    peak[t] = row(logits, i)[t] > peak[t] ? row(logits, i)[t] : peak[t];
                }
            EACH_POSITION(t) total[t] *= shrink[t] = exponential(last_peak[t] - peak[t]);
            for (Index i = 0; i < logits.rows; i++)
                EACH_POSITION(t) total[t] += row(logits, i)[t] = exponential(row(logits, i)[t] - peak[t]);
            for (Index i = 0; i < sum.rows; i++)
                EACH_POSITION(t) row(sum, i)[t] *= shrink[t];
            add_unscaled((Product){from, as_unscaled_right(&rest, logits), &errands}, sum);
        }
        store_block(sum, mean_rows, first);
        for (Index t = 0; t < x.columns; t++) {
            float *mean = row(mean_rows, first + t);
            if (NARROW)
                total[t] += redo_exactly(row(head.rows, likeliest[t]), row(hidden, first + t), peak[t], mean, width);
            for (Index j = 0; j < width; j++) mean[j] /= total[t];
            log_sum_exp[first + t] = peak[t] + logf(total[t]);
        }
    }
}
