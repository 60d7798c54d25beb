/* Serves the kernels over a pipe, so that Python on one kind of processor can test a build for another.

   A call is a kernel's name in 32 bytes, and for each argument its rows, columns and bytes, and then those bytes. The
   answer is whether it was refused, and every argument's bytes again. */
#include <stdio.h>

#include "matrix.h"

static struct Entry { const char *name, *letters, *(*run)(const Matrix *, Part); } KERNELS[64];
#define KERNEL(name, letters)                                        \
    static const char *name(const Matrix *arguments, Part part);     \
    __attribute__((constructor)) static void list_##name(void) {     \
        KERNELS[__COUNTER__] = (struct Entry){#name, letters, name}; \
    }                                                                \
    static const char *name(const Matrix *arguments, Part part)
#define SHARED_KERNEL KERNEL
#include "kernels.h"

int main(void) {
    for (char name[32]; fread(name, sizeof name, 1, stdin); fflush(stdout)) {
        int kernel = 0;
        while (strcmp(name, KERNELS[kernel].name)) kernel++;
        const int count = strlen(KERNELS[kernel].letters);
        Matrix arguments[MOST_ARGUMENTS];
        int64_t shapes[MOST_ARGUMENTS][3];
        for (int i = 0; i < count; i++) {
            if (!fread(shapes[i], sizeof shapes[i], 1, stdin)) return 1;
            arguments[i] =
                (Matrix){shapes[i][2] ? malloc(shapes[i][2]) : NULL, shapes[i][0], shapes[i][1], shapes[i][1]};
            if (shapes[i][2] && !fread(arguments[i].values, shapes[i][2], 1, stdin)) return 1;
        }
        putchar(KERNELS[kernel].run(arguments, (Part){0, 1}) != NULL);
        for (int i = 0; i < count; i++) {
            if (shapes[i][2]) fwrite(arguments[i].values, shapes[i][2], 1, stdout);
            free(arguments[i].values);
        }
    }
}
