package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.catalog.protocol.Listing;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seeded history of faults and operators' commands on five nodes. The seed fixes the steps, though not the threads'
 * timing.
 *
 * <p>Under the promised faults only one disk is ever bad, there are three members, connection files are up to date, and
 * nobody recovers. Otherwise anything goes.
 */
final class CatalogHistory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogHistory.class);
    private static final Duration TIME_TO_SETTLE = Duration.ofSeconds(30);
    private static final Set<FaultyDisks.Operation> CHANGES =
            Set.of(FaultyDisks.Operation.WRITE, FaultyDisks.Operation.FORCE);

    private enum Step {
        START,
        STOP,
        RESTART,
        CUT_OFF,
        HEAL,
        BAD_WEATHER,
        FILL_DISK,
        BACK_UP,
        RESTORE,
        WIPE,
        REPLACE,
        /** The steps from here on are beyond the promises. */
        RECOVER,
        UPDATE_FILE,
        GO_BACK,
        SECOND_CATALOG,
        LATER_DISK,
        /** The steps from here on are taken only by {@link #runWithDamageAndNewSecrets}. */
        DAMAGE,
        NEW_SECRET
    }

    private interface Command {
        Listing runWith(CatalogAdmin admin, Listing file) throws IOException, InterruptedException;
    }

    final JobTakingNode.Clients clients = new JobTakingNode.Clients();

    /** What lay only on disks that were wiped or put back to an earlier state. */
    final Set<String> destroyed = new HashSet<>();

    final List<String> steps = new ArrayList<>();

    private final Path root;
    private final FaultyDisks disks;
    private final boolean promised;
    private final boolean keepsMemory;
    private final Random random;
    private final List<String> names;
    private final MemoryNetwork network = new MemoryNetwork();
    private final DelayingTransport.Weather weather;
    private final Map<String, JobTakingNode> running = new TreeMap<>();
    private final Map<String, Listing> files = new HashMap<>();
    private final ListMultimap<String, Path> backups = ArrayListMultimap.create();
    private volatile Listing newestFile;
    private String certificate = "certificate";
    private Thread operator = new Thread(() -> {});

    /** The nodes' folders are disks in the root. Their names hold the seed, so that histories can run side by side. */
    CatalogHistory(Path root, FaultyDisks disks, long seed, boolean promised) throws IOException {
        this(root, disks, seed, promised, false);
    }

    /** If the nodes keep their memory, each stop is that of a process, and else that of a machine. */
    CatalogHistory(Path root, FaultyDisks disks, long seed, boolean promised, boolean keepsMemory) throws IOException {
        this.keepsMemory = keepsMemory;
        this.root = root;
        this.disks = disks;
        this.promised = promised;
        random = new Random(new SplittableRandom(seed).nextLong());
        weather = new DelayingTransport.Weather(seed);
        names = Stream.of("a", "b", "c", "d", "e")
                .map(name -> name + (promised ? "p" : "") + (keepsMemory ? "m" : "") + seed)
                .toList();
        newestFile = TestGroup.listing(names.stream()
                .limit(promised || random.nextInt(4) > 0 ? 3 : 1)
                .map(MemoryNetwork::peer)
                .toList());
        for (Peer member : newestFile.members()) {
            CatalogMember.form(root.resolve(member.name()), newestFile);
        }
        names.forEach(name -> files.put(name, newestFile));
        start(names);
        TestGroup.awaitTrue(() -> clients.acknowledged.size() > 10);
    }

    void run(int count) throws IOException {
        run(count, promised ? Step.REPLACE : Step.LATER_DISK, List.of());
    }

    /** Any number of disks may be emptied or replaced by their copies, but the operator accepts no loss. */
    void runWithoutRecoveries(int count) throws IOException {
        run(count, Step.REPLACE, List.of(Step.RESTORE, Step.UPDATE_FILE));
    }

    void runWithDamageAndNewSecrets(int count) throws IOException {
        run(
                count,
                Step.LATER_DISK,
                List.of(Step.DAMAGE, Step.DAMAGE, Step.DAMAGE, Step.DAMAGE, Step.NEW_SECRET, Step.NEW_SECRET));
    }

    /** Each seed has its own mix of faults, so that rare ones meet. */
    private void run(int count, Step last, List<Step> further) throws IOException {
        List<Step> mix = new ArrayList<>(
                List.of(Step.START, Step.START, Step.START, Step.HEAL, Step.HEAL, Step.BACK_UP, Step.BACK_UP));
        mix.addAll(further);
        for (Step step : EnumSet.range(Step.START, last)) {
            mix.addAll(Collections.nCopies(random.nextInt(3), step));
        }
        if (last == Step.LATER_DISK) {
            mix.addAll(List.of(Step.SECOND_CATALOG, Step.LATER_DISK, Step.GO_BACK));
        }
        for (int step = 0; step < count; step++) {
            List<String> some = new ArrayList<>(names);
            Collections.shuffle(some, random);
            take(pick(mix), some.subList(0, pick(List.of(1, 1, 2, 3, 5))));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(pick(List.of(0, 50, 300, 1_000, 2_500))));
        }
    }

    /** Ends all faults, and tells whether the nodes then come to serve all that has survived, with nobody's help. */
    boolean settles() throws IOException {
        take(Step.HEAL, names);
        start(names);
        Uninterruptibles.joinUninterruptibly(operator, TIME_TO_SETTLE);
        return awaitAllServed(promised ? TIME_TO_SETTLE : TIME_TO_SETTLE.dividedBy(3));
    }

    /** Does what the manual says: gives all nodes the newest connection file, and recovers if nothing serves even then. */
    void callTheOperator() throws IOException {
        endCommand();
        take(Step.UPDATE_FILE, names);
        take(Step.RESTART, names);
        if (!awaitAllServed(TIME_TO_SETTLE.dividedBy(3)) && leads().isEmpty()) {
            take(Step.UPDATE_FILE, names);
            take(Step.RECOVER, names.subList(0, 1));
            Uninterruptibles.joinUninterruptibly(operator, TIME_TO_SETTLE.multipliedBy(2));
        }
        var _ = awaitAllServed(TIME_TO_SETTLE);
    }

    /** Accepts the copies that are listed as perhaps another cluster's, as they turn up. */
    void acceptListedCopies() throws IOException {
        Transport asker = network.join("operator");
        for (long round = 0; round < TIME_TO_SETTLE.toSeconds() && !awaitAllServed(Duration.ofSeconds(1)); round++) {
            for (Leftover copy : LeftoverExchange.ask(asker, Lists.transform(names, MemoryNetwork::peer))) {
                if (copy.state() == Leftover.State.FOREIGN) {
                    LeftoverExchange.accept(asker, MemoryNetwork.peer(copy.node()), copy);
                }
            }
        }
    }

    List<Catalog.Lead> leads() {
        return running.values().stream()
                .flatMap(node -> node.confirmedLead().stream())
                .toList();
    }

    /** Returns what was acknowledged, has survived, and is not in a lead's catalog. */
    Set<String> missingIn(Catalog.Lead lead) {
        Set<String> missing = new TreeSet<>(clients.acknowledged);
        missing.removeAll(destroyed);
        missing.removeAll(JobFacts.heldBy(lead));
        return missing;
    }

    @Override
    public void close() {
        endCommand();
        disks.fail(names, CHANGES, 0);
        stop(names);
        network.close();
    }

    private void take(Step step, List<String> some) throws IOException {
        // The first node has the one disk that may go bad under the promises.
        List<String> bad = promised ? names.subList(0, 1) : some;
        steps.add(step + " " + (step == Step.RESTORE || step == Step.WIPE ? bad : some));
        LOG.warn("Step: {}", steps.getLast());
        switch (step) {
            case START -> start(names);
            case STOP -> stop(some);
            case RESTART -> {
                stop(some);
                start(some);
            }
            case CUT_OFF -> {
                for (String inside : some) {
                    names.stream().filter(name -> !some.contains(name)).forEach(outside -> {
                        network.cut(inside, outside);
                        network.cut(outside, inside);
                    });
                }
            }
            case HEAL -> {
                network.heal();
                weather.delayed = 0;
                weather.lost = 0;
                disks.fail(names, CHANGES, 0);
            }
            case BAD_WEATHER -> {
                weather.delayed = pick(List.of(0.05, 0.3));
                weather.lost = pick(List.of(0.0, 0.05));
            }
            case FILL_DISK -> disks.fail(some.subList(0, 1), CHANGES, 1);
            case BACK_UP -> backUp(some);
            case RESTORE -> swapDisks(bad, name -> backups.containsKey(name) ? pick(backups.get(name)) : null);
            case WIPE -> swapDisks(bad, _ -> null);
            case REPLACE -> replace(some.getFirst());
            case RECOVER -> {
                List<Peer> named =
                        some.stream().limit(2).map(MemoryNetwork::peer).toList();
                command(some.getFirst(), (admin, file) -> {
                    Recovery done = admin.recover(named, true);
                    return new Listing(file.certificate(), done.members(), done.catalogId());
                });
            }
            case UPDATE_FILE -> some.forEach(name -> files.put(name, newestFile));
            case SECOND_CATALOG -> {
                // Whichever catalog the others have goes on beside it.
                List<String> lone = some.subList(0, 1);
                endCommand();
                start(lone);
                take(Step.CUT_OFF, lone);
                take(Step.RECOVER, lone);
                Uninterruptibles.joinUninterruptibly(operator, TIME_TO_SETTLE.dividedBy(3));
            }
            case DAMAGE -> damage(some.getFirst());
            case NEW_SECRET -> {
                endCommand();
                certificate = "certificate " + steps.size();
                take(Step.RESTART, names);
            }
            case LATER_DISK -> {
                List<String> one = some.subList(0, 1);
                swapDisks(one, name -> Iterables.getLast(backups.get(name), null));
            }
            case GO_BACK -> {
                // A backup is restored as the manual says. The later disks may come back.
                backUp(names);
                swapDisks(
                        names,
                        name -> name.equals(some.getFirst()) ? backups.get(name).getFirst() : null);
                endCommand();
                take(Step.RECOVER, some.subList(0, 1));
            }
        }
    }

    private void replace(String successor) {
        List<Peer> members = newestFile.members();
        String former = pick(members).name();
        boolean adds = !promised && random.nextBoolean();
        Peer node = MemoryNetwork.peer(successor);
        if (!members.contains(node)) {
            command(
                    successor,
                    (admin, file) -> new Listing(
                            file.certificate(),
                            adds ? admin.add(node) : admin.replace(former, node),
                            file.catalogId()));
        }
    }

    /** Runs beside a node, with its connection file and its view of the network, while the faults go on. */
    private void command(String beside, Command command) {
        if (operator.isAlive() || !running.containsKey(beside)) {
            return;
        }
        Listing file = fileOf(beside);
        CatalogAdmin admin = TestGroup.promptAdmin(running.get(beside).transport, file);
        operator = Thread.ofPlatform().start(() -> {
            try {
                newestFile = command.runWith(admin, file);
                LOG.warn("Step: the command beside {} has made {}", beside, newestFile);
            } catch (IOException | IllegalArgumentException | InterruptedException refusal) {
                LOG.warn("Step: the command beside {} has failed: {}", beside, refusal.toString());
            } catch (RuntimeException e) {
                clients.failures.add(e);
            }
        });
    }

    private void endCommand() {
        operator.interrupt();
        Uninterruptibles.joinUninterruptibly(operator);
    }

    private Listing fileOf(String name) {
        Listing file = promised ? newestFile : files.get(name);
        return new Listing(certificate, file.members(), file.catalogId());
    }

    private void backUp(List<String> some) throws IOException {
        List<String> up = some.stream().filter(running::containsKey).toList();
        stop(some);
        for (String name : some) {
            Path image = root.resolve(name + "-backup-" + backups.size());
            copy(root.resolve(name), image);
            backups.put(name, image);
        }
        start(up);
    }

    /** Flips a bit. Only one in a snapshot or a log can destroy anything. */
    private void damage(String name) throws IOException {
        stop(List.of(name));
        Path disk = Files.createDirectories(root.resolve(name));
        String part = pick(List.of(
                "members",
                "1/group",
                "1/group|members",
                "1/snapshots/\\d+",
                "1/snapshots/.*values",
                "1/log/.*/log_.*"));
        int offset = random.nextInt(20_000);
        if (part.contains("snapshots") || part.contains("log")) {
            destroyed.addAll(JobFacts.onDisk(disk));
        }
        try (Stream<Path> tree = Files.walk(disk)) {
            for (Path file : tree.filter(
                            path -> disk.relativize(path).toString().matches(part))
                    .toList()) {
                TestGroup.flipByte(file, offset);
            }
        }
        noteWhatSurvives();
        start(List.of(name));
    }

    /** Gives nodes the disks that a function names, or empty ones for null. */
    private void swapDisks(List<String> some, Function<String, Path> images) throws IOException {
        stop(some);
        for (String name : some) {
            destroyed.addAll(JobFacts.onDisk(root.resolve(name)));
            Folders.deleteIfExists(root.resolve(name));
            Path image = images.apply(name);
            if (image != null) {
                copy(image, root.resolve(name));
            }
        }
        noteWhatSurvives();
        start(some);
    }

    private void noteWhatSurvives() {
        // A holder may yet delete a leftover on the word of a leader whose disk is now gone.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(weather.delayed > 0 ? 800 : 200));
        names.forEach(name -> destroyed.removeAll(JobFacts.onDisk(root.resolve(name))));
    }

    private boolean awaitAllServed(Duration patience) {
        for (Stopwatch time = Stopwatch.createStarted(); time.elapsed().compareTo(patience) < 0; ) {
            List<Catalog.Lead> leads = leads();
            try {
                if (leads.size() == 1 && missingIn(leads.getFirst()).isEmpty()) {
                    return true;
                }
            } catch (UnreadableException _) {
                // That lead has just ended.
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        }
        return false;
    }

    private void start(List<String> some) throws IOException {
        for (String name : some) {
            if (!running.containsKey(name)) {
                Transport transport = new DelayingTransport(network.join(name), weather);
                running.put(
                        name,
                        new JobTakingNode(
                                transport,
                                root.resolve(name),
                                fileOf(name),
                                TestGroup.memoryOf(root, name).filter(_ -> keepsMemory),
                                clients));
            }
        }
    }

    private void stop(List<String> some) {
        some.forEach(network::leave);
        some.forEach(TestGroup::killLogWriter);
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            some.stream().map(running::remove).filter(Objects::nonNull).forEach(node -> threads.execute(node::close));
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static void copy(Path from, Path to) throws IOException {
        if (Files.exists(from)) {
            TestGroup.copy(from, to);
        }
    }
}
