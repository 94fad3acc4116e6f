package org.reachline.platform.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Reads and writes a file's POSIX access control list, for which the JDK has no view. A list is the bytes of its extended attribute. */
final class AccessLists {
    private static final String ATTRIBUTE = "system.posix_acl_access";

    /** The most that Linux allows in one attribute. */
    private static final long MOST_BYTES = 64 << 10;

    private static final MethodHandle GET =
            function("getxattr", FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG));
    private static final MethodHandle SET =
            function("setxattr", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT));

    private AccessLists() {}

    /** Returns no bytes if the file has no list. */
    static byte[] read(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment list = arena.allocate(MOST_BYTES);
            long size = (long) GET.invokeExact(
                    arena.allocateFrom(file.toString()), arena.allocateFrom(ATTRIBUTE), list, MOST_BYTES);
            return list.asSlice(0, Math.max(0, size)).toArray(JAVA_BYTE);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** No bytes remove the file's list. Tells whether the file system has allowed it. */
    static boolean write(Path file, byte[] list) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = arena.allocateFrom(file.toString());
            return (int) SET.invokeExact(
                            name,
                            arena.allocateFrom(ATTRIBUTE),
                            arena.allocateFrom(JAVA_BYTE, list),
                            (long) list.length,
                            0)
                    == 0;
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    private static RuntimeException unchecked(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new IllegalStateException(failure);
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static MethodHandle function(String name, FunctionDescriptor type) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
    }
}
