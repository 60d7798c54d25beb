/* From Python's objects to the kernels' arguments. Each converter returns 0 with an exception set, or 1. */
#pragma once

#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "attention.h"
#include "layer.h"

#define PARSE(tuple, ...) \
    if (!PyArg_ParseTuple(tuple, __VA_ARGS__)) return 0
#define REQUIRE(holds)                                               \
    if (!(holds)) {                                                  \
        PyErr_SetString(PyExc_ValueError, "a kernel needs " #holds); \
        return 0;                                                    \
    }

INLINE bool has_shape(Matrix m, Index rows, Index columns) {
    return m.values && m.rows == rows && m.columns == columns;
}

INLINE bool alike(Matrix a, Matrix b) { return has_shape(a, b.rows, b.columns); }

INLINE bool is_operand(Matrix m, Index rows, Index summed) {
    return has_shape(m, operand_rows(rows), whole_vectors(operand_depth(summed)));
}

/* None is NONE, and a vector is one row. The view is released at once: the call's arguments keep the array alive. */
static int view(PyObject *array, Matrix *matrix, int flags) {
    Py_buffer buffer;
    *matrix = NONE;
    if (array == Py_None) return 1;
    if (PyObject_GetBuffer(array, &buffer, PyBUF_RECORDS_RO | flags)) return 0;
    const int last = buffer.ndim - 1;
    const bool float32_rows = strcmp(buffer.format, "f") == 0 && (last == 0 || last == 1) && buffer.strides[last] == 4;
    if (float32_rows)
        *matrix = (Matrix){buffer.buf, last ? buffer.shape[0] : 1, buffer.shape[last], buffer.strides[0] / 4, 1};
    PyBuffer_Release(&buffer);
    REQUIRE(float32_rows);
    return 1;
}

static int readable(PyObject *array, void *matrix) { return view(array, matrix, 0); }

static int writable(PyObject *array, void *matrix) { return view(array, matrix, PyBUF_WRITABLE); }

/* A tuple of at most three arrays. */
static int several(PyObject *tuple, void *matrices) {
    Matrix *m = matrices;
    m[0] = m[1] = m[2] = NONE;
    PARSE(tuple, "O&|O&O&", writable, &m[0], writable, &m[1], writable, &m[2]);
    return 1;
}

/* A `Projection`. A backward pass, which has a dictionary to write gradients `into`, takes the other frozen copy. */
static int projection(PyObject *tuple, PyObject *into, Projection *p) {
    PyObject *key, *frozen[2];
    *p = (Projection){NONE};
    PARSE(tuple, "O(OO)O&(O&O&)", &key, &frozen[0], &frozen[1], readable, &p->bias, readable, &p->a, readable, &p->b);
    if (!readable(frozen[into != NULL], &p->weight)) return 0;
    if (into) {
        PyObject *gradients = PyDict_GetItem(into, key);
        REQUIRE(gradients);
        PARSE(gradients, "O&O&", writable, &p->a_gradient, writable, &p->b_gradient);
    }
    const Index outputs = outputs_of(p), inputs = inputs_of(p), rank = p->a.rows;
    REQUIRE(into ? is_operand(p->weight, inputs, outputs) : is_operand(p->weight, outputs, inputs));
    p->weight.columns = operand_depth(into ? outputs : inputs);
    REQUIRE(outputs % LANES == 0 && inputs % LANES == 0 && (!p->bias.values || has_shape(p->bias, 1, outputs)));
    REQUIRE(rank > 0 && has_shape(p->a, rank, inputs) && has_shape(p->b, rank, outputs));
    REQUIRE(!into || (alike(p->a_gradient, p->a) && alike(p->b_gradient, p->b)));
    return 1;
}

/* A `Group` of one to three. */
static int group_of(PyObject *tuple, PyObject *into, Group *group) {
    Matrix gain = NONE;
    PyObject *norm, *parts;
    PARSE(tuple, "OO!", &norm, &PyTuple_Type, &parts);
    if (norm != Py_None) PARSE(norm, "O&f", readable, &gain, &group->norm.epsilon);
    group->norm.gain = gain.values;
    group->count = PyTuple_Size(parts);
    REQUIRE(1 <= group->count && group->count <= 3);
    for (Index i = 0; i < group->count; i++)
        if (!projection(PyTuple_GetItem(parts, i), into, &group->projections[i])) return 0;
    group->errands = (Errands){0};
    for (Index i = 0; i < group->count; i++) group->projections[i].errands = &group->errands;
    REQUIRE(!gain.values || has_shape(gain, 1, inputs_of(group->projections)));
    return 1;
}

static int forward_group(PyObject *tuple, void *group) { return group_of(tuple, NULL, group); }

/* (group, into) */
static int backward_group(PyObject *pair, void *group) {
    PyObject *tuple, *into;
    PARSE(pair, "OO!", &tuple, &PyDict_Type, &into);
    return group_of(tuple, into, group);
}

/* Fills in the heads' counts and longest, if the two tuples describe q and k exactly. */
static int count_positions(Heads *heads, PyObject *keys, PyObject *queries, Matrix q, Matrix k) {
    heads->longest = 0;
    for (Index i = 0; i < heads->examples; i++) {
        Index *counts = heads->counts[i];
        if (!PyArg_Parse(PyTuple_GetItem(keys, i), "n", &counts[0])) return 0;
        if (!PyArg_Parse(PyTuple_GetItem(queries, i), "n", &counts[1])) return 0;
        REQUIRE(0 < counts[1] && counts[1] <= counts[0] && counts[0] <= heads->sines.rows);
        k.rows -= counts[0], q.rows -= counts[1];
        if (counts[0] > heads->longest) heads->longest = counts[0];
    }
    REQUIRE(q.rows == 0 && k.rows == 0);
    return 1;
}

/* Whether each of the group's projections takes x to its own one of these. */
static bool maps(const Group *group, Matrix x, const Matrix *outputs) {
    for (Index i = 0; i < group->count; i++) {
        const Projection *p = &group->projections[i];
        if (inputs_of(p) != x.columns || !has_shape(outputs[i], x.rows, outputs_of(p))) return false;
    }
    return true;
}

static bool is_mlp(const Group *group, Matrix x) {
    const Projection *p = group->projections;
    return x.rows > 0 && group->count == 3 && inputs_of(p) == x.columns && inputs_of(p + 1) == x.columns &&
           outputs_of(p + 2) == x.columns && outputs_of(p + 1) == outputs_of(p) && inputs_of(p + 2) == outputs_of(p);
}

/* A kernel's own memory is a bytes object, so that Python counts it and frees it. It starts on a cache line. */
INLINE Index bytes_for(Index floats) { return floats * sizeof(float) + 64; }

INLINE PyObject *new_memory(Index floats) { return PyBytes_FromStringAndSize(NULL, bytes_for(floats)); }

INLINE float *floats_in(PyObject *memory) {
    return (float *)(((uintptr_t)PyBytes_AsString(memory) + 63) & ~(uintptr_t)63);
}
