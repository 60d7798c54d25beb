/* The native kernels as a Python module, with the signatures of portable.py.

   Every shape is checked here, so a wrong call raises and never touches memory that is not its own. The kernels
   start no thread and keep no state, so they are safe across a fork, and they run without the GIL. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include "attention.h"
#include "rows.h"

#ifdef __x86_64__ /* a subnormal number costs a hundred cycles here, so treat them as zero during a kernel */
#include <xmmintrin.h>
#define FLUSHING(call) unsigned mode = _mm_getcsr(); _mm_setcsr(mode | 0x8040); call; _mm_setcsr(mode)
#else
#define FLUSHING(call) call
#endif

#define KERNEL(name) static PyObject *py_##name(PyObject *module, PyObject *arguments)
#define PARSE(...) if (!PyArg_ParseTuple(arguments, __VA_ARGS__)) return NULL
#define REQUIRE(holds) if (!(holds)) return PyErr_Format(PyExc_ValueError, "the shapes do not fit: %s", #holds)
#define RUN(call) Py_BEGIN_ALLOW_THREADS FLUSHING(call); Py_END_ALLOW_THREADS

/* Sees a vector as one row. The view may be released at once, as the call's arguments keep the array alive. */
static int view(PyObject *array, Matrix *matrix, int flags, bool any_strides) {
    Py_buffer buffer;
    if (PyObject_GetBuffer(array, &buffer, PyBUF_RECORDS_RO | flags)) return 0;
    int last = buffer.ndim - 1;
    bool fits = strcmp(buffer.format, "f") == 0 && (last == 0 || last == 1);
    if (fits) {
        *matrix = (Matrix){buffer.buf, last ? buffer.shape[0] : 1, buffer.shape[last], buffer.strides[0] / 4,
                           buffer.shape[last] > 1 ? buffer.strides[last] / 4 : 1};
        fits = any_strides || matrix->across == 1;
    }
    PyBuffer_Release(&buffer);
    if (!fits) PyErr_SetString(PyExc_TypeError, "a kernel needs float32 matrices with unbroken rows");
    return fits;
}

static int strided(PyObject *array, void *matrix) { return view(array, matrix, 0, true); }
static int readable(PyObject *array, void *matrix) { return view(array, matrix, 0, false); }
static int writable(PyObject *array, void *matrix) { return view(array, matrix, PyBUF_WRITABLE, false); }
static int optional(PyObject *array, void *matrix) { return array == Py_None || readable(array, matrix); }
static bool alike(Matrix a, Matrix b) { return a.rows == b.rows && a.columns == b.columns; }

KERNEL(multiply) {
    Matrix a, b, start = ZERO, out;
    PARSE("O&O&O&O&", strided, &a, strided, &b, optional, &start, writable, &out);
    REQUIRE(a.columns == b.rows && b.rows > 0 && out.rows == a.rows && out.columns == b.columns);
    REQUIRE(!start.values || alike(start, out));
    RUN(multiply(a, b, start, out));
    Py_RETURN_NONE;
}

KERNEL(rms_norm) {
    Matrix x, gain, out;
    float epsilon;
    PARSE("O&O&fO&", readable, &x, readable, &gain, &epsilon, writable, &out);
    REQUIRE(alike(x, out) && gain.rows == 1 && gain.columns == x.columns);
    RUN(rms_norm(x, gain.values, epsilon, out));
    Py_RETURN_NONE;
}

KERNEL(rms_norm_gradient) {
    Matrix x, gain, gradient, start;
    float epsilon;
    PARSE("O&O&fO&O&", readable, &x, readable, &gain, &epsilon, writable, &gradient, readable, &start);
    REQUIRE(alike(x, gradient) && alike(x, start) && gain.rows == 1 && gain.columns == x.columns);
    RUN(rms_norm_gradient(x, gain.values, epsilon, gradient, start));
    Py_RETURN_NONE;
}

KERNEL(swiglu) {
    Matrix gate, up, out;
    PARSE("O&O&O&", readable, &gate, readable, &up, writable, &out);
    REQUIRE(alike(gate, up) && alike(gate, out));
    RUN(swiglu(gate, up, out));
    Py_RETURN_NONE;
}

KERNEL(swiglu_gradient) {
    Matrix gate, up, gradient;
    PARSE("O&O&O&", writable, &gate, writable, &up, writable, &gradient);
    REQUIRE(alike(gate, up) && alike(gate, gradient));
    RUN(swiglu_gradient(gate, up, gradient));
    Py_RETURN_NONE;
}

KERNEL(rotate) {
    Matrix x, cosine, sine;
    PARSE("O&O&O&", writable, &x, readable, &cosine, readable, &sine);
    REQUIRE(alike(cosine, sine) && x.rows == sine.rows && sine.columns > 0 && x.columns % (2 * sine.columns) == 0);
    RUN(rotate(x, cosine, sine));
    Py_RETURN_NONE;
}

KERNEL(running_softmax) {
    Matrix logits, peaks, totals, sums;
    PARSE("O&O&O&O&", writable, &logits, writable, &peaks, writable, &totals, writable, &sums);
    REQUIRE(alike(peaks, totals) && peaks.rows == 1 && peaks.columns == logits.rows && sums.rows == logits.rows);
    RUN(running_softmax(logits, peaks.values, totals.values, sums));
    Py_RETURN_NONE;
}

KERNEL(adam_step) {
    Matrix parameters, gradient, mean_square;
    float blend, rate, epsilon;
    PARSE("O&O&O&fff", writable, &parameters, readable, &gradient, writable, &mean_square, &blend, &rate, &epsilon);
    REQUIRE(parameters.rows == 1 && alike(parameters, gradient) && alike(parameters, mean_square));
    RUN(adam_step(parameters.columns, parameters.values, gradient.values, mean_square.values, blend, rate, epsilon));
    Py_RETURN_NONE;
}

KERNEL(quantize) {
    Matrix blocks;
    float top_level;
    PARSE("O&f", readable, &blocks, &top_level);
    PyObject *packed = PyBytes_FromStringAndSize(NULL, blocks.rows * (2 + blocks.columns));
    if (!packed) return NULL;
    uint16_t *scales = (uint16_t *)PyBytes_AsString(packed);
    RUN(quantize(blocks, top_level, scales, (int8_t *)(scales + blocks.rows)));
    return packed;
}

/* Every head of every example: forward into out if dq is ZERO, else backward from out. */
static PyObject *attention(Matrix q, Matrix k, Matrix v, PyObject *lengths, PyObject *queries, Index width, Matrix out,
                           Matrix dq, Matrix dk, Matrix dv) {
    REQUIRE(alike(q, out) && alike(k, v) && PyTuple_Size(lengths) == PyTuple_Size(queries));
    REQUIRE(width > 0 && k.columns > 0 && k.columns % width == 0 && q.columns % k.columns == 0);
    const Index sharers = q.columns / k.columns;
    Index first_query = 0, first_key = 0;
    for (Index example = 0; example < PyTuple_Size(lengths); example++) {
        Index keys = PyNumber_AsSsize_t(PyTuple_GetItem(lengths, example), NULL);
        Index count = PyErr_Occurred() ? 0 : PyNumber_AsSsize_t(PyTuple_GetItem(queries, example), NULL);
        if (PyErr_Occurred()) return NULL;
        REQUIRE(0 < count && count <= keys && keys <= k.rows - first_key && count <= q.rows - first_query);
        char *memory = malloc(2 * (keys + width) * sizeof(Across) + 64);
        if (!memory) return PyErr_NoMemory();
        Across *scratch = (Across *)(memory + (-(uintptr_t)memory & 63));
#define QUERIES_OF(m) part(m, first_query, count, head * width, width)
#define KEYS_OF(m) part(m, first_key, keys, head / sharers * width, width)
        RUN(for (Index head = 0; head < q.columns / width; head++) {
            if (dq.values)
                attend_head_gradient(QUERIES_OF(q), KEYS_OF(k), KEYS_OF(v), QUERIES_OF(out), QUERIES_OF(dq),
                                     KEYS_OF(dk), KEYS_OF(dv), head % sharers > 0, scratch);
            else
                attend_head(QUERIES_OF(q), KEYS_OF(k), KEYS_OF(v), QUERIES_OF(out), scratch);
        });
        free(memory);
        first_query += count, first_key += keys;
    }
    REQUIRE(first_query == q.rows && first_key == k.rows);
    Py_RETURN_NONE;
}

KERNEL(attend) {
    Matrix q, k, v, out;
    PyObject *lengths, *queries;
    Py_ssize_t width;
    PARSE("O&O&O&O!O!nO&", readable, &q, readable, &k, readable, &v, &PyTuple_Type, &lengths, &PyTuple_Type, &queries,
          &width, writable, &out);
    return attention(q, k, v, lengths, queries, width, out, ZERO, ZERO, ZERO);
}

KERNEL(attend_gradient) {
    Matrix q, k, v, gradient, dq, dk, dv;
    PyObject *lengths, *queries;
    Py_ssize_t width;
    PARSE("O&O&O&O!O!nO&O&O&O&", readable, &q, readable, &k, readable, &v, &PyTuple_Type, &lengths, &PyTuple_Type,
          &queries, &width, readable, &gradient, writable, &dq, writable, &dk, writable, &dv);
    REQUIRE(alike(q, dq) && alike(k, dk) && alike(v, dv));
    return attention(q, k, v, lengths, queries, width, gradient, dq, dk, dv);
}

KERNEL(misalignment) {
    Matrix m;
    PARSE("O&", readable, &m);
    return PyLong_FromSize_t(-(uintptr_t)m.values % 64 / sizeof(float));
}

/* The builds that this processor can run, fastest first. Ask the baseline build. */
KERNEL(runnable) {
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx512bw")) return Py_BuildValue("(sss)", "avx512", "avx2", "baseline");
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma")) return Py_BuildValue("(ss)", "avx2", "baseline");
#endif
    return Py_BuildValue("(s)", "baseline");
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}
static PyMethodDef methods[] = {
    METHOD(multiply), METHOD(rms_norm), METHOD(rms_norm_gradient), METHOD(swiglu),    METHOD(swiglu_gradient),
    METHOD(rotate),   METHOD(attend),   METHOD(attend_gradient),   METHOD(adam_step), METHOD(running_softmax),
    METHOD(quantize), METHOD(runnable), METHOD(misalignment), {NULL},
};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "kernels", .m_methods = methods};

PyMODINIT_FUNC INIT(void) { return PyModuleDef_Init(&definition); }
