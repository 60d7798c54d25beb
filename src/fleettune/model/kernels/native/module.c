/* The native kernels as a Python module. fused.py is its only caller.

   Every shape is checked here, so a wrong call raises and never touches memory that is not its own. The kernels
   start no thread and keep no state, so they are safe across a fork, and they run without the GIL. */
#include "arguments.h"
#include "flat.h"
#include "head.h"

#ifdef __x86_64__ /* a subnormal number costs a hundred cycles here, so a kernel treats them as zero */
#include <sys/syscall.h>
#include <xmmintrin.h>
#define FLUSHING(call)                  \
    const unsigned mode = _mm_getcsr(); \
    _mm_setcsr(mode | 0x8040);          \
    call;                               \
    _mm_setcsr(mode)
#else
#define FLUSHING(call) call
#endif

#if TILED /* while the tiles are claimed, the system saves them at every switch of threads */
#define WITH_TILES(call) claim_tiles(), call, _tile_release()
#else
#define WITH_TILES(call) call
#endif

#define KERNEL(name) static PyObject *py_##name(PyObject *module, PyObject *arguments)

/* Runs the call with `scratch` pointing at so many floats, then returns `result`, a new reference or NULL. */
#define RUN(result, floats, call)                                            \
    PyObject *answer = result, *memory = answer ? new_memory(floats) : NULL; \
    if (!memory) return Py_DecRef(answer), NULL;                             \
    float *scratch __attribute__((unused)) = floats_in(memory);              \
    Py_BEGIN_ALLOW_THREADS                                                   \
    FLUSHING(WITH_TILES(call));                                              \
    Py_END_ALLOW_THREADS                                                     \
    return Py_DecRef(memory), answer
#define NOTHING Py_NewRef(Py_None)

KERNEL(project) {
    Group group;
    Matrix x, start, outputs[3];
    PARSE(arguments, "O&O&O&O&", forward_group, &group, readable, &x, readable, &start, several, outputs);
    REQUIRE(maps(&group, x, outputs) && (!start.values || (group.count == 1 && alike(start, outputs[0]))));
    PyObject *saved = new_memory(group_saves(&group, x, false));
    float *into = saved ? floats_in(saved) : NULL;
    RUN(saved, group_scratch(&group, false), project(&group, x, start, outputs, into, scratch));
}

KERNEL(project_gradient) {
    Group group;
    Matrix x, gradients[3], start, out;
    PyObject *saved;
    PARSE(arguments, "O&O&SO&O&O&", backward_group, &group, readable, &x, &saved, several, gradients, readable, &start,
          writable, &out);
    REQUIRE(maps(&group, x, gradients) && (!start.values || alike(start, x)) && (!out.values || alike(out, x)));
    REQUIRE(PyBytes_Size(saved) == bytes_for(group_saves(&group, x, false)));
    float *from = floats_in(saved);
    RUN(NOTHING, group_scratch(&group, true), project_gradient(&group, x, gradients, start, out, from, scratch));
}

KERNEL(mlp) {
    Group group;
    Matrix x, out;
    PARSE(arguments, "O&O&O&", forward_group, &group, readable, &x, writable, &out);
    REQUIRE(is_mlp(&group, x) && alike(out, x));
    PyObject *saved = new_memory(group_saves(&group, x, true));
    float *into = saved ? floats_in(saved) : NULL;
    RUN(saved, group_scratch(&group, false), mlp(&group, x, out, into, scratch));
}

KERNEL(mlp_gradient) {
    Group group;
    Matrix x, gradient, out;
    PyObject *saved;
    PARSE(arguments, "O&O&SO&O&", backward_group, &group, readable, &x, &saved, readable, &gradient, writable, &out);
    REQUIRE(is_mlp(&group, x) && alike(gradient, x) && alike(out, x));
    REQUIRE(PyBytes_Size(saved) == bytes_for(group_saves(&group, x, true)));
    float *from = floats_in(saved);
    RUN(NOTHING, group_scratch(&group, true), mlp_gradient(&group, x, gradient, out, from, scratch));
}

static PyObject *run_attend(const Matrix *qkv, Heads heads, Matrix out, const Matrix *gradients) {
    RUN(NOTHING, attention_scratch(heads.longest, 2 * heads.sines.columns),
        attend(qkv, heads, out, gradients, scratch));
}

/* Forward into out, or with gradients to fill, backward from it. */
KERNEL(attend) {
    Matrix qkv[3], out, gradients[3] = {NONE};
    Heads heads;
    PyObject *keys, *queries;
    PARSE(arguments, "O&(O!O!O&O&)O&|O&", several, qkv, &PyTuple_Type, &keys, &PyTuple_Type, &queries, readable,
          &heads.cosines, readable, &heads.sines, writable, &out, several, gradients);
    const Matrix q = qkv[0], k = qkv[1], v = qkv[2];
    const Index width = 2 * heads.sines.columns;
    REQUIRE(alike(out, q) && alike(v, k) && alike(heads.cosines, heads.sines) && width > 0 && width % LANES == 0);
    REQUIRE(k.columns > 0 && k.columns % width == 0 && q.columns % k.columns == 0);
    REQUIRE(!gradients[0].values || (alike(gradients[0], q) && alike(gradients[1], k) && alike(gradients[2], v)));
    REQUIRE((heads.examples = PyTuple_Size(keys)) == PyTuple_Size(queries));
    if (!(heads.counts = PyMem_Calloc(heads.examples, sizeof *heads.counts))) return PyErr_NoMemory();
    PyObject *answer = count_positions(&heads, keys, queries, q, k) ? run_attend(qkv, heads, out, gradients) : NULL;
    PyMem_Free(heads.counts);
    return answer;
}

KERNEL(predict) {
    Head head;
    Matrix hidden, mean_rows, log_sum_exp;
    PARSE(arguments, "(O&O&O&)O&O&O&", readable, &head.rows, readable, &head.to_logits, readable, &head.from_logits,
          readable, &hidden, writable, &mean_rows, writable, &log_sum_exp);
    const Index words = head.rows.rows, width = hidden.columns;
    REQUIRE(head.rows.columns == width && width % LANES == 0 && is_operand(head.to_logits, words, width));
    REQUIRE(!BFLOAT16 || is_operand(head.from_logits, (words + WORDS - 1) / WORDS * width, WORDS));
    REQUIRE(alike(mean_rows, hidden) && has_shape(log_sum_exp, 1, hidden.rows));
    head.to_logits.columns = operand_depth(width);
    RUN(NOTHING, head_scratch(head), predict(head, hidden, mean_rows, log_sum_exp.values, scratch));
}

/* The shape of a matrix as a left operand. */
KERNEL(operand_shape) {
    Index rows, columns;
    PARSE(arguments, "nn", &rows, &columns);
    return Py_BuildValue("nn", operand_rows(rows), whole_vectors(operand_depth(columns)));
}

static void write_operand(Matrix m, Matrix out, float *scratch) {
    if (INT16)
        memcpy(out.values, as_left(&scratch, m).values, out.rows * out.columns * sizeof(float));
    else if (BFLOAT16 && m.across != 1)
        transpose(as_right(&scratch, transposed(m)), out.values, out.down);
    else if (BFLOAT16)
        as_left(&out.values, m);
    else if (m.across != 1)
        transpose(transposed(m), out.values, out.down);
    else
        for (Index i = 0; i < m.rows; i++) memcpy(row(out, i), row(m, i), m.columns * sizeof(float));
}

/* Writes a matrix, or its transpose, as a left operand. */
KERNEL(operand) {
    Matrix m, out;
    int turned;
    PARSE(arguments, "O&pO&", readable, &m, &turned, writable, &out);
    REQUIRE(m.columns % LANES == 0 && out.down == out.columns);
    if (turned) m = transposed(m);
    REQUIRE(is_operand(out, m.rows, m.columns));
    RUN(NOTHING, (out.rows + 3 * LANES) * out.columns, write_operand(m, out, scratch));
}

KERNEL(step_factors) {
    Matrix values, gradient, squares, widths;
    Pace pace;
    PARSE(arguments, "O&O&O&O&(ffff)", writable, &values, readable, &gradient, writable, &squares, readable, &widths,
          &pace.blend, &pace.rate, &pace.epsilon, &pace.floor);
    Index total = 0, widest = 0;
    for (Index k = 0; k < widths.columns; k++) {
        REQUIRE(1 <= widths.values[k] && widths.values[k] <= values.columns);
        const Index width = widths.values[k];
        total += width, widest = width > widest ? width : widest;
    }
    REQUIRE(total > 0 && widths.rows == 1);
    const Index rank = values.columns / total;
    REQUIRE(has_shape(values, 1, rank * total) && alike(gradient, values));
    REQUIRE(has_shape(squares, 1, rank * widths.columns + total));
    RUN(NOTHING, rank + widest,
        step_factors(rank, widths, values.values, gradient.values, squares.values, pace, scratch));
}

KERNEL(encode_blocks) {
    Matrix blocks, rotation;
    int bits;
    PARSE(arguments, "O&O&i", readable, &blocks, readable, &rotation, &bits);
    REQUIRE(blocks.columns == CODED && has_shape(rotation, CODED, CODED) && (bits == 4 || bits == 8));
    PyObject *data = PyBytes_FromStringAndSize(NULL, blocks.rows * (2 + CODED * bits / 8));
    char *into = data ? PyBytes_AsString(data) : NULL;
    RUN(data, 0, encode_blocks(blocks, rotation, bits, into));
}

KERNEL(decode_blocks) {
    const char *data;
    Py_ssize_t size;
    Matrix rotation, blocks;
    int bits;
    PARSE(arguments, "y#O&iO&", &data, &size, readable, &rotation, &bits, writable, &blocks);
    REQUIRE(blocks.columns == CODED && has_shape(rotation, CODED, CODED) && (bits == 4 || bits == 8));
    REQUIRE(size == blocks.rows * (2 + CODED * bits / 8));
    RUN(NOTHING, 0, decode_blocks(data, rotation, bits, blocks));
}

/* How many floats to skip to reach the start of a cache line. */
KERNEL(misalignment) {
    Matrix m;
    PARSE(arguments, "O&", readable, &m);
    return PyLong_FromSize_t(-(uintptr_t)m.values % 64 / sizeof(float));
}

/* The builds that this processor can run, fastest first. Ask the baseline build. */
KERNEL(runnable) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512bw")) return Py_BuildValue("(sss)", "avx512", "avx2", "baseline");
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return Py_BuildValue("(ss)", "avx2", "baseline");
#endif
    return Py_BuildValue("(s)", "baseline");
}

/* The narrow builds that it can run, fastest first, each with whether it gains by it. Without AMX, Intel's multiply a
   pair of bfloat16 no faster than two floats, and so do AMD's before Zen 3 a pair of whole numbers. Linux lends the
   tiles only to a process that asks, and may refuse. */
KERNEL(runnable_narrow) {
#if defined(__x86_64__) && defined(__linux__) && __GNUC__ >= 11
    enum { REQUEST_PERMISSION = 0x1023, TILE_DATA = 18 };
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma")) return PyDict_New();
    const bool amd = __builtin_cpu_is("amd"), since_zen_3 = __builtin_cpu_supports("vpclmulqdq");
    const bool int16_gains = !__builtin_cpu_supports("avx512bw") && (!amd || since_zen_3);
    if (!__builtin_cpu_supports("avx512bf16")) return Py_BuildValue("{si}", "int16", int16_gains);
    if (__builtin_cpu_supports("amx-bf16") && syscall(SYS_arch_prctl, REQUEST_PERMISSION, TILE_DATA) == 0)
        return Py_BuildValue("{sisisi}", "amx", true, "bf16", false, "int16", false);
    return Py_BuildValue("{sisi}", "bf16", amd, "int16", false);
#endif
    return PyDict_New();
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {
    METHOD(project),  METHOD(project_gradient), METHOD(mlp),           METHOD(mlp_gradient),  METHOD(attend),
    METHOD(predict),  METHOD(step_factors),     METHOD(encode_blocks), METHOD(decode_blocks), METHOD(misalignment),
    METHOD(runnable), METHOD(runnable_narrow),  METHOD(operand),       METHOD(operand_shape), {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "kernels", .m_methods = methods};

PyMODINIT_FUNC INIT(void) { return PyModuleDef_Init(&definition); }
