package org.reachline.platform.time;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.stream.Stream;

/**
 * Converts between instants and this machine's local time, as {@code date} does. Thread-safe.
 *
 * <p>The JDK knows a zone only by its name. If {@code TZ} is a rule or a path, it keeps today's offset for all dates, and calls that
 * zone {@code GMT+01:00} or the like. The C library is then asked instead.
 */
public final class SystemZone {
    private SystemZone() {}

    public static LocalDateTime toLocal(Instant instant) {
        return LocalDateTime.ofInstant(instant, offsetAt(instant));
    }

    /** A local time that comes twice is taken the first time. One that the clocks skip has the offset from before the skip. */
    public static Instant toInstant(LocalDateTime local) {
        Instant roughly = local.toInstant(ZoneOffset.UTC);
        Instant byEarlierOffset = local.toInstant(offsetAt(roughly.minus(Duration.ofDays(1))));
        Instant byLaterOffset = local.toInstant(offsetAt(roughly.plus(Duration.ofDays(1))));
        return Stream.of(byEarlierOffset, byLaterOffset)
                .filter(instant -> toLocal(instant).equals(local))
                .findFirst()
                .orElse(byEarlierOffset);
    }

    private static ZoneOffset offsetAt(Instant instant) {
        ZoneId zone = ZoneId.systemDefault();
        return zone.getId().startsWith("GMT")
                ? CLibrary.offsetAt(instant)
                : zone.getRules().getOffset(instant);
    }

    /** A class of its own, since linking takes longer than a short command's work. */
    private static final class CLibrary {
        /** The size of {@code struct tm} on 64-bit Linux, and where its {@code tm_gmtoff} lies. */
        private static final long TM_BYTES = 56;

        private static final long TM_GMTOFF = 40;

        @SuppressWarnings("restricted") // The launcher enables native access.
        private static final MethodHandle LOCALTIME = Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow("localtime_r"),
                        FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));

        static ZoneOffset offsetAt(Instant instant) {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment fields = arena.allocate(TM_BYTES, Long.BYTES);
                LOCALTIME.invokeExact(arena.allocateFrom(JAVA_LONG, instant.getEpochSecond()), fields);
                return ZoneOffset.ofTotalSeconds((int) fields.get(JAVA_LONG, TM_GMTOFF));
            } catch (Throwable failure) {
                Throwables.throwIfUnchecked(failure);
                throw new IllegalStateException(failure);
            }
        }
    }
}
