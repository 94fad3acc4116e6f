package org.reachline.catalog;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.none;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.WeakHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.agent.builder.ResettableClassFileTransformer;
import net.bytebuddy.asm.Advice;

/**
 * Makes the file channels of this JVM fail, Ratis's too. Each folder in a root is one disk. Thread-safe, and only one may
 * be open at a time.
 *
 * <p>A power cut zeroes all bytes that were not synced. As on Linux, those of a failed sync can still be read until then,
 * and no later sync saves them. Names of files are never lost.
 */
final class FaultyDisks implements AutoCloseable {
    private static final String HOOK = "reachline.faulty-disks";
    private static final Set<Operation> CHANGES = Set.of(Operation.WRITE, Operation.FORCE);

    /** Is named after the channel's method. */
    enum Operation {
        READ,
        WRITE,
        FORCE
    }

    private record Fault(Set<Operation> operations, double chance) {}

    /** The open file follows renames, and keeps its key from being used again. */
    private record Unsynced(String disk, RandomAccessFile file, RangeSet<Long> waiting, RangeSet<Long> dropped) {}

    /** Is copied into the JDK's class, which sees no class of the tests. */
    static final class Hook {
        private Hook() {}

        @Advice.OnMethodEnter
        @SuppressWarnings("unchecked")
        static void before(
                @Advice.This Object channel,
                @Advice.FieldValue("path") String path,
                @Advice.Origin("#m") String method,
                @Advice.AllArguments Object[] arguments)
                throws IOException {
            var hook = (Function<Object[], IOException>) System.getProperties().get(HOOK);
            IOException failure =
                    hook == null || path == null ? null : hook.apply(new Object[] {channel, path, method, arguments});
            if (failure != null) {
                throw failure;
            }
        }
    }

    private final Path root;
    private final SplittableRandom random;
    private final ResettableClassFileTransformer transformer;
    private final Map<String, Fault> faults = new HashMap<>();
    private final Map<String, Integer> syncsLeft = new HashMap<>();
    private final Map<FileChannel, Object> fileKeys = new WeakHashMap<>();
    private final Map<Object, Unsynced> unsynced = new HashMap<>();
    private volatile BiPredicate<Operation, Path> hangs = (_, _) -> false;
    private final Set<Path> badStarts = new HashSet<>();
    private int errors;

    FaultyDisks(Path root, SplittableRandom random) {
        this.root = root;
        this.random = random;
        transformer = new AgentBuilder.Default()
                .disableClassFormatChanges()
                .with(AgentBuilder.RedefinitionStrategy.RETRANSFORMATION)
                .ignore(none())
                .type(named("sun.nio.ch.FileChannelImpl"))
                .transform((type, _, _, _, _) -> type.visit(Advice.to(Hook.class)
                        .on(isPublic()
                                .and(namedOneOf("read", "write")
                                        .and(takesArgument(0, ByteBuffer.class))
                                        .or(namedOneOf("force", "truncate"))))))
                .installOn(ByteBuddyAgent.install());
        System.getProperties().put(HOOK, (Function<Object[], IOException>) this::failureOf);
    }

    synchronized void fail(Collection<String> disks, Set<Operation> operations, double chance) {
        disks.forEach(disk -> faults.put(disk, new Fault(operations, chance)));
    }

    /** Fails every read of a file's first bytes, as a bad sector does. */
    synchronized void failAtStartOf(Path file) {
        badStarts.add(file);
    }

    /** Lets some more syncs pass, and fails the next and all writes and syncs after it. */
    synchronized void failAfterSyncs(String disk, int syncs) {
        syncsLeft.put(disk, syncs);
    }

    /** Holds each operation on a file up for as long as this says so. */
    void hang(BiPredicate<Operation, Path> condition) {
        hangs = condition;
    }

    synchronized void mend() {
        hang((_, _) -> false);
        faults.clear();
    }

    synchronized int errors() {
        return errors;
    }

    /** Nothing reaches these disks while their nodes are stopped. */
    void cutPower(Collection<String> disks, Runnable stop) throws IOException {
        fail(disks, CHANGES, 1);
        stop.run();
        loseUnsynced(disks);
    }

    @Override
    public synchronized void close() throws IOException {
        mend();
        System.getProperties().remove(HOOK);
        transformer.reset(ByteBuddyAgent.getInstrumentation(), AgentBuilder.RedefinitionStrategy.RETRANSFORMATION);
        for (Unsynced bytes : unsynced.values()) {
            bytes.file().close();
        }
    }

    private synchronized void loseUnsynced(Collection<String> disks) throws IOException {
        for (Unsynced bytes : unsynced.values()) {
            if (disks.contains(bytes.disk())) {
                try (RandomAccessFile file = bytes.file()) {
                    bytes.dropped().addAll(bytes.waiting());
                    for (Range<Long> hole : bytes.dropped()
                            .subRangeSet(Range.closedOpen(0L, file.length()))
                            .asRanges()) {
                        file.seek(hole.lowerEndpoint());
                        file.write(new byte[(int) (hole.upperEndpoint() - hole.lowerEndpoint())]);
                    }
                }
            }
        }
        unsynced.values().removeIf(bytes -> disks.contains(bytes.disk()));
        faults.keySet().removeAll(disks);
        syncsLeft.keySet().removeAll(disks);
    }

    private IOException failureOf(Object[] call) {
        try {
            if (((String) call[1]).startsWith(root + "/")) {
                // A truncation hangs as a write does, but never fails.
                boolean truncates = call[2].equals("truncate");
                Operation operation =
                        truncates ? Operation.WRITE : Operation.valueOf(((String) call[2]).toUpperCase(Locale.ROOT));
                while (hangs.test(operation, Path.of((String) call[1]))) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
                }
                if (!truncates) {
                    carryOut(operation, (FileChannel) call[0], Path.of((String) call[1]), (Object[]) call[3]);
                }
            }
            return null;
        } catch (IOException e) {
            return e;
        }
    }

    private synchronized void carryOut(Operation operation, FileChannel channel, Path path, Object[] arguments)
            throws IOException {
        String disk = root.relativize(path).getName(0).toString();
        if (operation == Operation.FORCE
                && syncsLeft.containsKey(disk)
                && syncsLeft.merge(disk, -1, Integer::sum) < 0) {
            fail(Set.of(disk), CHANGES, 1);
        }
        Fault fault = faults.get(disk);
        boolean fails = fault != null && fault.operations().contains(operation) && random.nextDouble() < fault.chance();
        if (operation == Operation.READ && badStarts.contains(path)) {
            fails |= (arguments.length > 1 ? (Long) arguments[1] : channel.position()) == 0;
        }
        try {
            if (operation == Operation.FORCE) {
                noteSync(keyOf(channel, path), fails);
            } else if (operation == Operation.WRITE && !fails) {
                long start = arguments.length > 1 ? (Long) arguments[1] : channel.position();
                Range<Long> range = Range.closedOpen(start, start + ((ByteBuffer) arguments[0]).remaining());
                noteWrite(keyOf(channel, path), disk, path, range);
            }
        } catch (NoSuchFileException _) {
            // A file that has been deleted has nothing to lose.
        }
        if (fails) {
            errors++;
            throw new IOException("Input/output error");
        }
    }

    private void noteWrite(Object key, String disk, Path path, Range<Long> range) throws IOException {
        if (!unsynced.containsKey(key) && key.equals(keyOf(path))) {
            RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
            unsynced.put(key, new Unsynced(disk, file, TreeRangeSet.create(), TreeRangeSet.create()));
        }
        Unsynced bytes = unsynced.get(key);
        if (bytes != null) {
            bytes.waiting().add(range);
            bytes.dropped().remove(range);
        }
    }

    private void noteSync(Object key, boolean fails) throws IOException {
        Unsynced bytes = unsynced.get(key);
        if (bytes != null) {
            if (fails) {
                bytes.dropped().addAll(bytes.waiting());
            }
            bytes.waiting().clear();
            if (bytes.dropped().isEmpty()) {
                unsynced.remove(key).file().close();
            }
        }
    }

    private Object keyOf(FileChannel channel, Path path) throws IOException {
        if (!fileKeys.containsKey(channel)) {
            fileKeys.put(channel, keyOf(path));
        }
        return fileKeys.get(channel);
    }

    private static Object keyOf(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }
}
