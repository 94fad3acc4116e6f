package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.FakeExploration;
import org.reachline.check.Source;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.states.markings.DiagramWriter;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.PlaceGroup;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/** Nothing that a store holds, or fails at, makes an answer worse than that from an empty one. */
final class WarmStoreTest {
    private static final CheckOptions EXPLORING =
            new CheckOptions(true, CheckOptions.Method.EXPLORE, 0, Long.MAX_VALUE, false, 5_000);
    private static final CheckOptions COMPOSING =
            new CheckOptions(true, CheckOptions.Method.COMPOSE, 0, Long.MAX_VALUE, false, 5_000, 0, true);
    private static final CheckOptions KEEPING =
            new CheckOptions(true, CheckOptions.Method.AUTO, 0, Long.MAX_VALUE, false, 5_000, 0, true);

    private final MemoryStore store = new MemoryStore();
    private final byte[] pusher = bytesOf(Models.PUSHER);
    private final Outcome right = PlainExplorer.explore(CanonicalTask.decode(pusher));

    @ParameterizedTest
    @ValueSource(strings = {"outcome", "graph", "stage", "module", "history"})
    void aValueThatFillsTheHeapCostsNoVerdict(String kind) {
        Store failing = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                failAt(key);
                return Optional.empty();
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                if (kind.equals("graph") || kind.equals("stage")) {
                    failAt(key);
                }
                return true;
            }

            private void failAt(byte[] key) {
                if (new String(key, StandardCharsets.ISO_8859_1).contains(kind)) {
                    throw new OutOfMemoryError("Java heap space");
                }
            }
        };

        Answer answer = plan(failing, new MemoryPool(1 << 30), pusher, KEEPING, right);

        Outcomes.assertRight(CanonicalTask.decode(pusher), answer.outcome());
    }

    @Test
    void aGraphIsUnpackedOnlyWithinTheMemory() {
        int states = 200_000;
        String counter = "module M { place left = %d  transition t : left -> } configuration C { instance m : M %s }";
        DiagramWriter writer = new DiagramWriter(List.of(new PlaceGroup(new int[] {0}, value -> new long[] {value})));
        IntStream.range(0, states).forEach(value -> writer.addEdge(0, value, DiagramWriter.END, 1));
        var _ = writer.closeNode(0);
        Share share = new Share(BigInteger.valueOf(states), BigInteger.valueOf(states - 1), List.of(), false);
        Outcome counted = new Outcome(true, List.of(share), List.of(), Work.NONE, List.of(), true);
        try (StoredResults results = new StoredResults(store)) {
            new GraphReuse(results, new MemoryPool(0), 0)
                    .keep(
                            bytesOf(counter.formatted(states - 1, "")),
                            new Answer(counted, Source.EXPLORED, List.of()),
                            0,
                            List.of(writer.finish(0, MarkingDiagram.Kind.ALL)));
            Task edited = CanonicalTask.decode(bytesOf(counter.formatted(states - 1, "invariant i : m.left < 999999")));

            for (int mebibytes : List.of(2, 64)) {
                MemoryPool memory = new MemoryPool(mebibytes << 20);
                PlannedRun run = Plans.idleRun();

                assertThat(new GraphReuse(results, memory, 0)
                                .answer(edited, run)
                                .isPresent())
                        .isEqualTo(mebibytes > 2);
                assertThat(memory.usedBytes()).isZero();
            }
        }
    }

    @Test
    void aGraphIsChargedForTheDiagramsThatStayPacked() {
        plan(store, new MemoryPool(1 << 30), pusher, COMPOSING, right);
        Task task = CanonicalTask.decode(pusher);
        try (StoredResults from = new StoredResults(store);
                StoredResults to = new StoredResults(new MemoryStore())) {
            List<MarkingDiagram> diagrams = new ArrayList<>(
                    from.graph(TaskDynamics.of(task)).orElseThrow().diagrams());
            diagrams.add(new MarkingDiagram(0, MarkingDiagram.Kind.AT_REST, 1, new byte[4 << 20]));
            new GraphReuse(to, new MemoryPool(0), 0)
                    .keep(pusher, new Answer(right, Source.EXPLORED, List.of()), 0, diagrams);

            for (int mebibytes : List.of(2, 64)) {
                MemoryPool memory = new MemoryPool(mebibytes << 20);
                PlannedRun run = Plans.idleRun();

                assertThat(new GraphReuse(to, memory, 0).answer(task, run).isPresent())
                        .isEqualTo(mebibytes > 2);
                assertThat(memory.usedBytes()).isZero();
            }
        }
    }

    @Test
    void anExploredPathThatDoesNotReplayIsNotStored() {
        plan(store, new MemoryPool(0), pusher, EXPLORING, withPathsCut());
        assertThat(stored()).isEmpty();

        plan(store, new MemoryPool(0), pusher, EXPLORING, right);
        assertThat(stored()).isPresent();
        assertThat(Defects.drain()).isNotEmpty();
    }

    @Test
    void aKeptGraphWhosePathDoesNotReplayIsNotUsed() {
        MemoryPool memory = new MemoryPool(1 << 30);
        plan(store, memory, pusher, COMPOSING, right);
        MemoryStore spoiled = new MemoryStore();
        try (StoredResults from = new StoredResults(store);
                StoredResults to = new StoredResults(spoiled)) {
            List<MarkingDiagram> diagrams = from.graph(TaskDynamics.of(CanonicalTask.decode(pusher)))
                    .orElseThrow()
                    .diagrams();
            new GraphReuse(to, memory, 0)
                    .keep(pusher, new Answer(withPathsCut(), Source.EXPLORED, List.of()), 0, diagrams);
        }

        Answer answer = plan(spoiled, memory, pusher, CheckOptions.DEFAULT, right);

        Outcomes.assertRight(CanonicalTask.decode(pusher), answer.outcome());
        assertThat(Defects.drain()).isNotEmpty();
    }

    @Test
    void anytimeAndTheSenseOfAnInputChangeAModule() {
        String line = """
                module Belt { input condition full  place idle = 1, busy  START }
                module Flag { place up = 1  output condition high = up }
                configuration Run { instance b : Belt  instance f : Flag  connect f.high -> b.full }""";
        String start = "transition start : idle -> busy when full";

        assertThat(List.of(start, "anytime " + start, start.replace("when", "when not")))
                .map(transition -> ModuleHashes.of(Task.of(Models.parse(line.replace("START", transition))))
                        .get("b"))
                .doesNotHaveDuplicates();
    }

    private Outcome withPathsCut() {
        List<Witness> cut = right.witnesses().stream()
                .map(witness -> new Witness(witness.goal(), witness.entry(), List.of()))
                .toList();
        assertThat(cut).isNotEmpty();
        return new Outcome(true, right.shares(), cut, right.work(), List.of(), true);
    }

    private Optional<Outcome> stored() {
        try (StoredResults results = new StoredResults(store)) {
            return results.outcome(pusher);
        }
    }

    private static Answer plan(Store store, MemoryPool memory, byte[] task, CheckOptions options, Outcome explored) {
        FakeExploration search = new FakeExploration(1);
        search.outcome().complete(explored);
        try (Planner planner = new Planner(store, memory, 0, 0)) {
            return Plans.answer(planner, task, options, 1, () -> search);
        }
    }

    private static byte[] bytesOf(String model) {
        return CanonicalTask.of(Task.of(Models.parse(model))).bytes();
    }
}
