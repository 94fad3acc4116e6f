package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.MemoryFolder;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

/** Catalog members in one process, whose network and disks a test can tamper with. Thread-safe. */
final class TestGroup implements AutoCloseable {
    static final MemberTuning QUICK = new MemberTuning(Duration.ofMillis(250), 64 << 10);

    private static final Duration PATIENCE = Duration.ofSeconds(60);

    final MemoryNetwork network = new MemoryNetwork();
    final List<String> names;

    /** The nodes that the leader takes to be drained. */
    final Set<String> leaving = ConcurrentHashMap.newKeySet();

    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor();

    private final Transport observer = network.join("observer");
    private final Path root;
    private final MemberTuning tuning;
    private final boolean keepsMemory;
    private final Map<String, TestNode> running = new ConcurrentHashMap<>();

    /** Forms a group of members named a, b, c and so on, and starts them. */
    TestGroup(Path root, int size) throws IOException {
        this(root, size, QUICK);
    }

    TestGroup(Path root, int size, MemberTuning tuning) throws IOException {
        this(root, size, tuning, false);
    }

    private TestGroup(Path root, int size, MemberTuning tuning, boolean keepsMemory) throws IOException {
        this.keepsMemory = keepsMemory;
        this.root = root;
        this.tuning = tuning;

        names = IntStream.range(0, size)
                .mapToObj(i -> Character.toString('a' + i))
                .toList();
        for (String name : names) {
            CatalogMember.form(folder(name), listing(peers()));
        }
        start(names);
    }

    /** Forms a group in which a stop ends only the process. In any other, it is that of the machine. */
    static TestGroup keepingMemory(Path root, int size) throws IOException {
        return new TestGroup(root, size, QUICK, true);
    }

    static <T> T await(Supplier<Optional<T>> condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            Optional<T> value = condition.get();
            if (value.isPresent()) {
                return value.get();
            }
            assertThat(System.nanoTime() - deadline).as("waited in vain").isNegative();
            LockSupport.parkNanos(10_000_000);
        }
    }

    static void awaitTrue(BooleanSupplier condition) {
        await(() -> Optional.of(condition.getAsBoolean()).filter(holds -> holds));
    }

    /** Waits for the clock to pass a term. Only the quick elections of tests can get ahead of it. */
    static void awaitClock(long term) {
        awaitTrue(() -> Instant.now().getEpochSecond() > term);
    }

    static Listing listing(List<Peer> members) {
        return new Listing("certificate", members);
    }

    List<Peer> peers() {
        return names.stream().map(MemoryNetwork::peer).toList();
    }

    List<String> except(String... left) {
        return names.stream().filter(name -> !List.of(left).contains(name)).toList();
    }

    Path folder(String name) {
        return root.resolve(name);
    }

    Path memory(String name) {
        return memoryOf(root, name).orElseThrow().folder();
    }

    static Optional<MemoryFolder> memoryOf(Path root, String name) {
        return Optional.of(new MemoryFolder(root.resolve("memory").resolve(name)));
    }

    CatalogMember member(String name) {
        TestNode node = running.get(name);
        return node == null ? null : node.member;
    }

    Set<String> runningNames() {
        return new TreeSet<>(running.keySet());
    }

    CatalogAdmin admin() {
        return admin(peers());
    }

    CatalogAdmin admin(List<Peer> known) {
        return promptAdmin(network.join("operator"), known);
    }

    /** Its recoveries do not wait until the notes of silent members are too old. */
    static CatalogAdmin promptAdmin(Transport transport, List<Peer> known) {
        return promptAdmin(transport, listing(known));
    }

    static CatalogAdmin promptAdmin(Transport transport, Listing file) {
        return new CatalogAdmin(transport, file, Duration.ZERO);
    }

    /** Waits until the members refuse to start from their disks, and accepts these as the operator does after a restore. */
    Recovery recoverFromTheseDisks(List<Peer> known) throws IOException, InterruptedException {
        awaitRefusal(known);
        return admin(known).recover(List.of(), false);
    }

    /** Wipes the other members, which are stopped, and starts all. So they serve just what one member's copy holds. */
    void startFromTheCopyOf(String name) throws IOException, InterruptedException {
        for (String other : except(name)) {
            wipe(other);
        }
        start(names);
        if (names.size() > 2) {
            recoverFromTheseDisks(peers());
        }
    }

    /** Waits until the members have found that their disks may lack writes. */
    void awaitRefusal(List<Peer> known) {
        awaitTrue(admin(known)::awaitsRecovery);
        assertThat(leads()).as("the leads on disks that may lack writes").isEmpty();
    }

    /** From now on tells each lead of the nodes that run, as a leader does of its workers. So the members change by themselves. */
    void healFromNowOn() {
        var _ = ticker.scheduleWithFixedDelay(
                () -> {
                    List<Peer> well = runningNames().stream()
                            .filter(name -> !leaving.contains(name))
                            .map(MemoryNetwork::peer)
                            .toList();
                    List<Peer> drained = runningNames().stream()
                            .filter(leaving::contains)
                            .map(MemoryNetwork::peer)
                            .toList();
                    leads().values()
                            .forEach(lead -> lead.noteWorkers(new Catalog.Workers(well, drained, Set.copyOf(leaving))));
                },
                0,
                50,
                TimeUnit.MILLISECONDS);
    }

    void stopHealing() {
        ticker.shutdownNow();
    }

    /** Waits until the leader has these members, and no change is under way. */
    void awaitMembers(String... expected) {
        awaitTrue(() -> leads().keySet().stream()
                .flatMap(name -> standing(name).stream())
                .anyMatch(leader -> leader.run() != null
                        && leader.run().joining() == null
                        && leader.run().members().names().equals(List.of(expected))
                        && leader.hasStored(leader.run().members())));
    }

    /** Waits until all members have the list of themselves on their disks. */
    void awaitListStored() {
        Group members = awaitRun(leader()).members();
        awaitTrue(() -> members.names().stream()
                .allMatch(name ->
                        standing(name).filter(node -> node.hasStored(members)).isPresent()));
    }

    /** Returns the names of the members that the operator has named. */
    List<String> named() {
        return await(() -> leads().values().stream().findAny()).named(List.of()).stream()
                .map(Peer::name)
                .toList();
    }

    /** Returns the gaps in the catalog's history, each of which has ended all tokens. */
    Set<String> gaps() {
        return HistoryGaps.of(await(() -> member(leader()).lead()));
    }

    /** Starts nodes, makes them members, and returns all members. */
    List<Peer> add(String... nodes) throws IOException, InterruptedException {
        List<Peer> members = List.of();
        for (String name : nodes) {
            start(name);
            members = admin(member(leader()).members()).add(MemoryNetwork.peer(name));
        }
        return members;
    }

    /** Starts a node, makes it a member in place of another, and returns all members. */
    List<Peer> replace(String former, String successor) throws IOException, InterruptedException {
        start(successor);
        return admin(member(leader()).members()).replace(former, MemoryNetwork.peer(successor));
    }

    void start(String name) throws IOException {
        start(name, peers());
    }

    /** Starts a node whose connection file lists these members. */
    void start(String name, List<Peer> listed) throws IOException {
        start(name, listing(listed));
    }

    void start(String name, Listing listing) throws IOException {
        start(network.join(name), listing);
    }

    void start(Transport transport, Listing listing) throws IOException {
        String name = transport.self().name();
        running.put(
                name,
                new TestNode(
                        transport,
                        folder(name),
                        listing,
                        tuning,
                        memoryOf(root, name).filter(_ -> keepsMemory)));
    }

    void start(List<String> members) throws IOException {
        for (String name : members) {
            start(name);
        }
    }

    void stop(String name) {
        stop(List.of(name));
    }

    /** Stops members much as a crash would: they lose the network and their unwritten entries at once. */
    void stop(Collection<String> members) {
        members.forEach(network::leave);
        members.forEach(TestGroup::killLogWriter);
        List<TestNode> stopping =
                members.stream().map(running::remove).filter(Objects::nonNull).toList();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            stopping.forEach(member -> threads.execute(member::close));
        }
    }

    void cutPower() {
        stop(runningNames());
    }

    void wipe(String name) throws IOException {
        Folders.deleteIfExists(folder(name));
    }

    /** Copies the disk of a stopped member. */
    void backUp(String name) throws IOException {
        wipe(name + "-backup");
        copy(folder(name), folder(name + "-backup"));
    }

    void restore(String name) throws IOException {
        wipe(name);
        copy(folder(name + "-backup"), folder(name));
    }

    /** Puts the backup back as the image of a whole disk, which no node can tell from its latest. */
    void restoreAsImage(String name) throws IOException {
        restore(name);
        CatalogFolder files = new CatalogFolder(folder(name));
        for (Copy copy : files.current()) {
            files.marks().keepOnly(copy);
        }
    }

    List<Path> files(String name) throws IOException {
        try (Stream<Path> tree = Files.walk(folder(name))) {
            return tree.filter(file -> Files.isRegularFile(file)
                            && !folder(name).relativize(file).toString().matches("(set-aside|deleted|draft)/.*"))
                    .sorted()
                    .toList();
        } catch (UncheckedIOException failure) {
            if (failure.getCause() instanceof NoSuchFileException) {
                // A running member has purged a part of its log meanwhile.
                return files(name);
            }
            throw failure;
        }
    }

    /** Returns the leads that members believe to hold, by member. */
    Map<String, Catalog.Lead> leads() {
        Map<String, Catalog.Lead> leads = new TreeMap<>();
        running.forEach((name, member) -> member.lead().ifPresent(lead -> leads.put(name, lead)));
        return leads;
    }

    /** Waits for a member whose lead is confirmed. */
    String leader() {
        return await(() -> leads().entrySet().stream()
                .filter(lead -> succeeds(lead.getValue().confirm()))
                .map(Map.Entry::getKey)
                .findFirst());
    }

    /** Writes a value, through as many leads as it takes. */
    void put(String key, String value) {
        awaitTrue(() -> leads().values().stream()
                .anyMatch(lead -> succeeds(lead.write(Map.of(key, value.getBytes(UTF_8)), Set.of()))));
    }

    /** Reads the current value, or "absent". */
    String get(String key) {
        return await(() -> leads().values().stream()
                .filter(lead -> succeeds(lead.confirm()))
                .map(lead ->
                        lead.get(key).map(value -> new String(value, UTF_8)).orElse("absent"))
                .findFirst());
    }

    /** Waits until a member runs in the leader's group, and holds all that has been acknowledged. */
    void awaitCaughtUp(String name) {
        awaitTrue(() -> {
            RunStanding goal = awaitRun(leader());
            for (int look = 0; look < 50; look++) {
                if (run(name)
                        .filter(run -> run.group().equals(goal.group())
                                && run.caughtUp()
                                && run.last().compareTo(goal.last()) >= 0)
                        .isPresent()) {
                    return true;
                }
                LockSupport.parkNanos(10_000_000);
            }
            return false;
        });
    }

    void awaitAllCaughtUp() {
        runningNames().forEach(this::awaitCaughtUp);
    }

    /** Waits until these nodes have no copy left but the one that they run on. */
    void awaitNoLeftovers(Collection<String> nodes) {
        awaitTrue(() -> nodes.stream().allMatch(name -> leftovers(name).isEmpty()));
    }

    List<Copy> leftovers(String name) {
        try {
            return new CatalogFolder(folder(name)).shelved();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<MemberStanding> standing(String name) {
        return new CatalogRequest.Look(null)
                .send(observer, MemoryNetwork.peer(name), PATIENCE)
                .handle((reply, _) -> Optional.ofNullable(reply))
                .join();
    }

    Optional<RunStanding> run(String name) {
        return standing(name).map(MemberStanding::run);
    }

    RunStanding awaitRun(String name) {
        return await(() -> run(name));
    }

    /** Watches for several election timeouts that nobody is elected. */
    void assertStalls() {
        assertNoLeadOn(runningNames());
    }

    /** Watches for several election timeouts that none of these members is elected. */
    void assertNoLeadOn(Collection<String> members) {
        members.forEach(name -> await(() -> standing(name)));
        for (int i = 0; i < 100; i++) {
            assertThat(members)
                    .as("the members that must not lead")
                    .noneMatch(name -> member(name).lead().isPresent());
            LockSupport.parkNanos(QUICK.electionTimeout().toNanos() / 16);
        }
    }

    /** Flips a bit of the byte at an offset, which wraps around. */
    static void flipByte(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length > 0) {
            bytes[offset % bytes.length] ^= 1;
            Files.write(file, bytes);
        }
    }

    static boolean succeeds(CompletableFuture<?> future) {
        return future.handle((_, failure) -> failure == null).join();
    }

    @Override
    public void close() {
        ticker.shutdownNow();
        stop(runningNames());
        network.close();
    }

    /** Also spares the second that Ratis waits for this thread when it closes. */
    static void killLogWriter(String name) {
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().matches(name + "@.*SegmentedRaftLogWorker.*"))
                .forEach(Thread::interrupt);
    }

    static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> tree = Files.walk(from)) {
            for (Path path : tree.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
