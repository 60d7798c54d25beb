/* The kernels as a Python module, whose only caller is `compiled.py`.

   They run without the GIL. Until `share_cores`, they start no thread and keep no state, and are safe across a fork. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include "team.h"

#if defined(__aarch64__) && defined(__linux__)
#include <sys/auxv.h>
#elif defined(__x86_64__) && defined(__linux__)
#include <cpuid.h>
#include <sys/syscall.h>
#endif

static const char *view(PyObject *object, char letter, Py_buffer *buffer, Matrix *m) {
    const int writable = letter == 'w' || letter == 'W' ? PyBUF_WRITABLE : 0;
    if (PyObject_GetBuffer(object, buffer, PyBUF_C_CONTIGUOUS | writable) < 0)
        return "a contiguous array";
    if (letter == 'R' || letter == 'W') return *m = (Matrix){buffer->buf, 1, buffer->len, 0}, NULL;
    REQUIRE(buffer->itemsize == sizeof(float) && (buffer->ndim == 1 || buffer->ndim == 2));
    const Index columns = buffer->shape[buffer->ndim - 1];
    return *m = (Matrix){buffer->buf, buffer->ndim == 2 ? buffer->shape[0] : 1, columns, columns}, NULL;
}

/* How many cores this thread's kernels may use. Another process may change that at any time. */
static _Thread_local const volatile uint8_t *cores;

static PyObject *share_cores(PyObject *module, PyObject *byte) {
    Py_buffer buffer; /* never released, so that the byte lasts */
    if (PyObject_GetBuffer(byte, &buffer, PyBUF_SIMPLE) < 0) return NULL;
    cores = buffer.len ? buffer.buf : NULL;
    Py_RETURN_NONE;
}

static const char *run(Kernel kernel, bool is_shared, const Matrix *arguments) {
    PyThreadState *thread = PyEval_SaveThread();
    const int parts = is_shared && cores ? *cores : 1;
    const char *need = parts > 1 ? run_in_parts(kernel, arguments, parts) : run_part(kernel, arguments, (Part){0, 1});
    PyEval_RestoreThread(thread);
    return need;
}

static PyObject *call(Kernel kernel, bool is_shared, const char *letters, PyObject *const *objects, Index count) {
    Py_buffer buffers[MOST_ARGUMENTS] = {0};
    Matrix arguments[MOST_ARGUMENTS] = {0};
    float numbers[MOST_ARGUMENTS];
    const char *need = count == (Index)strlen(letters) ? NULL : "all its arguments";
    for (Index i = 0; i < count && !need; i++)
        if (letters[i] == 'n') {
            numbers[i] = PyFloat_AsDouble(objects[i]), arguments[i] = (Matrix){&numbers[i], 1, 1, 1};
            if (PyErr_Occurred()) need = "a number";
        } else if (objects[i] != Py_None) need = view(objects[i], letters[i], &buffers[i], &arguments[i]);
    if (!need) need = run(kernel, is_shared, arguments);
    for (Index i = 0; i < MOST_ARGUMENTS; i++) PyBuffer_Release(&buffers[i]);
    return need ? PyErr_Format(PyExc_ValueError, "a kernel needs %s", need) : Py_NewRef(Py_None);
}

/* A bytearray, not cleared, and the place of its first cache line, from which it has so many bytes. */
static PyObject *room(PyObject *module, PyObject *size) {
    const Index bytes = PyNumber_AsSsize_t(size, PyExc_OverflowError);
    PyObject *made = PyErr_Occurred() ? NULL : PyByteArray_FromStringAndSize(NULL, (size_t)bytes + 64);
    return made ? Py_BuildValue("Nn", made, -(uintptr_t)PyByteArray_AsString(made) % 64) : NULL;
}

/* Linux lets a process use AMX once it has asked. Its threads and its forks then may too. */
INLINE bool obtain_amx(void) {
#if defined(__x86_64__) && defined(__linux__)
    enum { INT8_BIT = 25, REQUEST_PERMISSION = 0x1023, TILE_DATA = 18 };
    unsigned unused, features;
    if (!__get_cpuid_count(7, 0, &unused, &unused, &unused, &features) || !(features >> INT8_BIT & 1)) return false;
    return syscall(SYS_arch_prctl, REQUEST_PERMISSION, TILE_DATA) == 0;
#else
    return false;
#endif
}

/* Whether this processor can run each build, fastest first. Ask the baseline build. */
static PyObject *runnable(PyObject *module, PyObject *nothing) {
#if defined(__x86_64__)
    const bool avx2 = __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma");
    const bool avx512 = __builtin_cpu_supports("avx512bw"), vnni = avx512 && __builtin_cpu_supports("avx512vnni");
    const bool amx = vnni && obtain_amx();
    return Py_BuildValue("{sisisisisi}", "amx", amx, "vnni", vnni, "avx512", avx512, "avx2", avx2, "baseline", true);
#elif defined(__aarch64__) && defined(__linux__)
    return Py_BuildValue("{sisi}", "dotprod", (getauxval(AT_HWCAP) & HWCAP_ASIMDDP) != 0, "baseline", true);
#else
    return Py_BuildValue("{si}", "baseline", true);
#endif
}

static PyMethodDef methods[64] = {
    {"room", room, METH_O}, {"runnable", runnable, METH_NOARGS}, {"share_cores", share_cores, METH_O}};
#define KERNEL(name, letters) LISTED(name, false, letters)
#define SHARED_KERNEL(name, letters) LISTED(name, true, letters)
#define LISTED(name, is_shared, letters)                                                        \
    static const char *name(const Matrix *arguments, Part part);                                \
    static PyObject *py_##name(PyObject *module, PyObject *const *objects, Py_ssize_t count) {  \
        return call(name, is_shared, letters, objects, count);                                  \
    }                                                                                           \
    __attribute__((constructor)) static void list_##name(void) {                                \
        methods[3 + __COUNTER__] = (PyMethodDef){#name, (PyCFunction)py_##name, METH_FASTCALL}; \
    }                                                                                           \
    static const char *name(const Matrix *arguments, Part part)
#include "kernels.h"

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "kernels", .m_methods = methods};

PyMODINIT_FUNC INIT(void) { return PyModuleDef_Init(&definition); }
