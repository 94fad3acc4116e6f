package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.cluster.jobs.TokenLedger;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

/** One seeded history of tokens, on three members that are restarted, recovered and restored, and to which old disks return. */
final class TokenHistory implements AutoCloseable {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final List<Peer> FILE =
            MEMBERS.stream().map(MemoryNetwork::peer).toList();

    enum Step {
        POWER_CUT,
        POWER_CUT_WITH_ONE_BAD_DISK,
        POWER_CUT_WITH_TWO_BAD_DISKS,
        RESTORE,
        RECOVERY,
        OLD_DISK_RETURNS
    }

    final List<Step> steps = new ArrayList<>();
    final Set<String> revoked = new HashSet<>();

    /** The tokens that no step since their making may have ended. */
    final Set<String> promised = new HashSet<>();

    final JobTakingNode.Clients clients = new JobTakingNode.Clients();

    private final Path root;
    private final boolean keepsMemory;
    private final Random random;
    private final MemoryNetwork network = new MemoryNetwork();
    private final Transport operator = network.join("operator");
    private final Map<String, JobTakingNode> running = new HashMap<>();
    private final ListMultimap<String, String> tokensByOwner = ArrayListMultimap.create();
    private final List<Path> images = new ArrayList<>();

    TokenHistory(Path root, long seed, boolean keepsMemory) throws IOException {
        this.keepsMemory = keepsMemory;
        this.root = root;
        random = new Random(new SplittableRandom(seed).nextLong());
        for (String name : MEMBERS) {
            CatalogMember.form(root.resolve(name), TestGroup.listing(FILE));
        }
        start(MEMBERS);
    }

    /** Returns each step once, in this seed's order. */
    List<Step> plan() {
        return shuffled(List.of(Step.values()));
    }

    /** Before each step, one member misses a revocation, and its disk is copied. */
    void take(Step step) throws IOException, InterruptedException {
        steps.add(step);
        List<String> order = shuffled(MEMBERS);
        List<String> lagging = order.subList(0, 1);
        List<String> others = order.subList(1, 3);
        List<String> owners = shuffled(List.of("ada", "bob", "cy"));
        owners.forEach(this::create);
        TestGroup.awaitTrue(() -> MEMBERS.stream().allMatch(this::vouches));
        stop(lagging);
        Path backup = image(lagging.getFirst());
        revoke(owners.getFirst());
        create(owners.get(random.nextInt(owners.size())));
        stop(others);
        var _ = image(others.getFirst());
        switch (step) {
            case POWER_CUT -> {}
            case POWER_CUT_WITH_ONE_BAD_DISK -> giveDisks(others.subList(0, 1), random.nextBoolean() ? backup : null);
            case POWER_CUT_WITH_TWO_BAD_DISKS -> {
                promised.clear();
                giveDisks(others, random.nextBoolean() ? backup : null);
            }
            case RESTORE -> {
                promised.clear();
                giveDisks(lagging, backup);
                giveDisks(others, random.nextBoolean() ? backup : null);
            }
            case RECOVERY -> recover(lagging, others);
            case OLD_DISK_RETURNS -> {
                Path shelf =
                        Files.createDirectories(root.resolve(lagging.getFirst()).resolve("set-aside/" + steps.size()));
                TestGroup.copy(images.get(random.nextInt(images.size())).resolve("1"), shelf.resolve("1"));
                start(MEMBERS);
                TestGroup.awaitTrue(() -> !Files.exists(shelf));
            }
        }
        start(MEMBERS);
        if (step == Step.POWER_CUT_WITH_TWO_BAD_DISKS || step == Step.RESTORE) {
            acceptTheLoss();
        }
    }

    /** Puts all catalogs back to before a revocation: the old folders themselves return, and no copies of them. A snapshot has their registers too. */
    void rollBackAll(boolean asSnapshots) throws IOException {
        create("ada");
        TestGroup.awaitTrue(() -> MEMBERS.stream().allMatch(this::vouches));
        stop(MEMBERS);
        Map<Path, byte[]> registers = new HashMap<>();
        for (String name : MEMBERS) {
            TestGroup.copy(Files.move(root.resolve(name), root.resolve(name + "-snapshot")), root.resolve(name));
            if (asSnapshots) {
                Path register = new CatalogFolder(root.resolve(name)).marks().register();
                registers.put(register, Files.readAllBytes(register));
            }
            // The members go on from what they take for their own disks.
            new CatalogFolder(root.resolve(name))
                    .marks()
                    .keepOnly(new Copy(root.resolve(name).resolve("1")));
        }
        start(MEMBERS);
        revoke("ada");
        TestGroup.awaitTrue(() -> MEMBERS.stream().noneMatch(this::ownsItsSnapshot));
        stop(MEMBERS);
        giveDisks(MEMBERS, null);
        for (String name : MEMBERS) {
            Files.move(root.resolve(name + "-snapshot"), root.resolve(name));
        }
        for (Map.Entry<Path, byte[]> register : registers.entrySet()) {
            Files.write(register.getKey(), register.getValue());
        }
        start(MEMBERS);
    }

    void acceptTheLoss() throws IOException, InterruptedException {
        var _ = TestGroup.promptAdmin(operator, FILE).recover(List.of(), false);
    }

    Set<String> admitted() {
        return ask(tokens -> CompletableFuture.completedFuture(tokensByOwner.values().stream()
                .filter(token -> tokens.expiryOf(token).isPresent())
                .collect(Collectors.toSet())));
    }

    @Override
    public void close() {
        stop(MEMBERS);
        network.close();
    }

    private void recover(List<String> left, List<String> lost) throws IOException, InterruptedException {
        promised.clear();
        giveDisks(lost, null);
        start(left);
        CatalogAdmin admin = TestGroup.promptAdmin(operator, FILE);
        var _ = admin.recover(List.of(), false);
        assertThat(admitted()).isEmpty();
        start(lost);
        for (String name : lost) {
            var _ = admin.add(MemoryNetwork.peer(name));
        }
    }

    private void create(String owner) {
        String token = owner + tokensByOwner.size();
        var _ = ask(tokens ->
                tokens.add(owner, token, Instant.ofEpochMilli(Long.MAX_VALUE)).thenApply(_ -> true));
        tokensByOwner.put(owner, token);
        promised.add(token);
    }

    private void revoke(String owner) {
        assertThat(this.<Boolean>ask(tokens -> tokens.revoke(owner, "request " + steps.size())))
                .isTrue();
        revoked.addAll(tokensByOwner.get(owner));
        promised.removeAll(revoked);
    }

    private <T> T ask(Function<TokenLedger, CompletableFuture<T>> call) {
        return TestGroup.await(() -> running.values().stream()
                .flatMap(node -> node.confirmedLead().stream()
                        .map(lead -> CompletableFuture.completedFuture(lead)
                                .thenCompose(_ -> call.apply(new TokenLedger(lead, node)))))
                .filter(TestGroup::succeeds)
                .map(CompletableFuture::join)
                .findFirst());
    }

    /** Tells whether a member has caught up, has marked its copy, and has stored the list of all three. */
    private boolean vouches(String name) {
        try {
            MemberStanding standing =
                    new CatalogRequest.Look(null).call(operator, MemoryNetwork.peer(name), Duration.ofSeconds(10));
            return standing.run() != null
                    && standing.run().caughtUp()
                    && new CatalogFolder(root.resolve(name))
                            .marks()
                            .vouchFor(new Copy(root.resolve(name).resolve("1")))
                    && new CatalogFolder(root.resolve(name))
                            .readRoster()
                            .filter(list -> list.group().names().equals(MEMBERS))
                            .isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    private boolean ownsItsSnapshot(String name) {
        try {
            return new CatalogFolder(root.resolve(name)).marks().vouchFor(new Copy(root.resolve(name + "-snapshot/1")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path image(String name) throws IOException {
        images.add(root.resolve("image-" + images.size()));
        TestGroup.copy(root.resolve(name), images.getLast());
        return images.getLast();
    }

    /** Gives them empty ones for null. */
    private void giveDisks(List<String> names, Path image) throws IOException {
        for (String name : names) {
            Folders.deleteIfExists(root.resolve(name));
            if (image != null) {
                TestGroup.copy(image, root.resolve(name));
            }
        }
    }

    private void start(List<String> names) throws IOException {
        for (String name : names) {
            if (!running.containsKey(name)) {
                running.put(
                        name,
                        new JobTakingNode(
                                network.join(name),
                                root.resolve(name),
                                TestGroup.listing(FILE),
                                TestGroup.memoryOf(root, name).filter(_ -> keepsMemory),
                                clients));
            }
        }
    }

    private void stop(List<String> names) {
        names.forEach(network::leave);
        names.forEach(TestGroup::killLogWriter);
        names.stream().map(running::remove).filter(Objects::nonNull).forEach(JobTakingNode::close);
    }

    private <T> List<T> shuffled(List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }
}
