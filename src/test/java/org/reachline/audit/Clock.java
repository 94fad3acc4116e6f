package org.reachline.audit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;

/** One node's wall clock, which a preloaded library sets off by the seconds in a file. It needs a C compiler. */
record Clock(Path offsetFile) {
    private static final String LIBRARY = """
            #define _GNU_SOURCE
            #include <dlfcn.h>
            #include <fcntl.h>
            #include <stdint.h>
            #include <stdlib.h>
            #include <sys/mman.h>
            #include <time.h>
            #include <unistd.h>

            static const volatile int64_t *offset;
            static int (*system_clock)(clockid_t, struct timespec *);

            __attribute__((constructor)) static void load(void) {
              int file = open(getenv("AUDIT_CLOCK_OFFSET"), O_RDONLY);
              offset = mmap(NULL, sizeof *offset, PROT_READ, MAP_SHARED, file, 0);
              close(file);
              system_clock = dlsym(RTLD_NEXT, "clock_gettime");
            }

            int clock_gettime(clockid_t id, struct timespec *now) {
              if (!system_clock) load();
              int status = system_clock(id, now);
              if (id == CLOCK_REALTIME) now->tv_sec += *offset;
              return status;
            }
            """;

    static boolean canBeSet() throws IOException, InterruptedException {
        return Command.of("bash", "-c").attempt("command -v cc").exitCode() == 0;
    }

    /** Builds the library in a folder, if this machine can. */
    static Optional<Path> buildLibrary(Path folder) throws IOException, InterruptedException {
        if (!canBeSet()) {
            return Optional.empty();
        }
        Path library = folder.resolve("clock.so");
        Command.of("cc", "-O2", "-shared", "-fPIC")
                .run("-o", library, Files.writeString(folder.resolve("clock.c"), LIBRARY));
        return Optional.of(library);
    }

    /** Returns what runs a process on this clock. */
    Command wrapper(Path library) {
        return Command.of("env", "LD_PRELOAD=" + library, "AUDIT_CLOCK_OFFSET=" + offsetFile);
    }

    /** Writes in place, since a running node has the file mapped. */
    void set(Duration offset) throws IOException {
        ByteBuffer seconds =
                ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder()).putLong(offset.toSeconds());
        Files.write(offsetFile, seconds.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
}
