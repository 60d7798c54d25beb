/* The kernels as a Python module, whose only caller is `compiled.py`.

   They start no thread and keep no state, so they are safe across a fork, and they run without the GIL. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>

#include "matrix.h"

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

static const char *run(const char *(*kernel)(const Matrix *), const Matrix *arguments) {
    PyThreadState *thread = PyEval_SaveThread();
#ifdef __x86_64__ /* a subnormal result costs a hundred cycles here, so it is made zero */
    const unsigned mode = __builtin_ia32_stmxcsr();
    __builtin_ia32_ldmxcsr(mode | 1 << 15);
#endif
    const char *need = kernel(arguments);
#ifdef __x86_64__
    __builtin_ia32_ldmxcsr(mode);
#endif
    PyEval_RestoreThread(thread);
    return need;
}

static PyObject *call(const char *(*kernel)(const Matrix *), const char *letters, PyObject *const *objects,
                      Index count) {
    Py_buffer buffers[MOST_ARGUMENTS] = {0};
    Matrix arguments[MOST_ARGUMENTS] = {0};
    float numbers[MOST_ARGUMENTS];
    const char *need = count == (Index)strlen(letters) ? NULL : "all its arguments";
    for (Index i = 0; i < count && !need; i++)
        if (letters[i] == 'n') {
            numbers[i] = PyFloat_AsDouble(objects[i]), arguments[i] = (Matrix){&numbers[i], 1, 1, 1};
            if (PyErr_Occurred()) need = "a number";
        } else if (objects[i] != Py_None) need = view(objects[i], letters[i], &buffers[i], &arguments[i]);
    if (!need) need = run(kernel, arguments);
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

static PyMethodDef methods[64] = {{"room", room, METH_O}, {"runnable", runnable, METH_NOARGS}};
#define KERNEL(name, letters)                                                                   \
    static const char *name(const Matrix *arguments);                                           \
    static PyObject *py_##name(PyObject *module, PyObject *const *objects, Py_ssize_t count) {  \
        return call(name, letters, objects, count);                                             \
    }                                                                                           \
    __attribute__((constructor)) static void list_##name(void) {                                \
        methods[2 + __COUNTER__] = (PyMethodDef){#name, (PyCFunction)py_##name, METH_FASTCALL}; \
    }                                                                                           \
    static const char *name(const Matrix *arguments)
#include "kernels.h"

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "kernels", .m_methods = methods};

PyMODINIT_FUNC INIT(void) { return PyModuleDef_Init(&definition); }
