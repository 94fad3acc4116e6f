package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.TaskSpaces;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.explore.Exploration;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Work;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.property.PlainVerdicts;
import org.reachline.states.part.ClockDiagrams;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.GraphPart;
import org.reachline.states.part.GraphPartCutter;
import org.reachline.states.part.PartName;
import org.reachline.states.part.PartStore;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.PlainFields;
import org.reachline.testing.RandomClaims;

/** For a long run, or to replay one seed, set {@code -Dreachline.seed=FIRST -Dreachline.seeds=COUNT}. */
class KeptStartTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final long SEEDS = Long.getLong("reachline.seeds", 30);
    private static final CheckOptions KEEPING = CheckOptions.DEFAULT.keepingGraph(CheckOptions.Method.EXPLORE);

    private final MemoryStore store = new MemoryStore();
    private final WholeGraphs graphs = new WholeGraphs(new PartStore(store));
    private LocalExplorer explorer;

    @TempDir
    Path folder;

    @BeforeEach
    void start() {
        explorer = new LocalExplorer(folder, new MemoryPool(1 << 30), new TaskSpaces(), graphs, Integer.MAX_VALUE);
    }

    @AfterEach
    void stop() {
        explorer.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seededClaimsAreJudgedOnKeptPartsLikeTheInterpreter(boolean recut) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            Task asking = RandomClaims.task(seed);
            keepGraphOf(asking, recut ? this::recut : graph -> graph);
            byte[] bytes = CanonicalTask.of(asking).bytes();
            Task task = CanonicalTask.decode(bytes);

            Outcome outcome =
                    explorer.start(bytes, CheckOptions.DEFAULT, 3).outcome().join();

            assertThat(outcome.work().exploredStates()).as("seed %s", seed).isZero();
            PlainVerdicts.assertRight(task, outcome.verdicts());
            Outcomes.assertAgree(task, PlainExplorer.explore(task), outcome, "seed " + seed);
        }
    }

    @Test
    void aGraphOfZonesIsKeptForNewClaimsButNotForAnExport() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
     module Arm(lo, hi) { place out = 1, back  transition go : out[lo, hi] -> back  transition home : back[700, 900] -> out }
     configuration A { instance a : Arm(1200, 1733)  instance b : Arm(2100, 2950)  instance c : Arm(400, 1000) }
     property cycle : a.out leads to a.back within 2000
     property meets : AG EF (a.back and b.back and c.back)
     """));
        byte[] plain = CanonicalTask.of(Task.of(parsed.model())).bytes();
        Exploration search = explorer.start(plain, CheckOptions.DEFAULT.keepingGraph(CheckOptions.Method.AUTO), 2);
        Outcome searched = search.outcome().join();
        graphs.keep(CanonicalTask.decode(plain), search.keptGraph().orElseThrow());
        CanonicalTask asking = CanonicalTask.of(
                new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim)));

        Outcome outcome = asking.restore(explorer.start(asking.bytes(), CheckOptions.DEFAULT, 3)
                .outcome()
                .join());

        assertThat(outcome.work().exploredStates()).isZero();
        assertThat(outcome.shares()).isEqualTo(searched.shares());
        assertThat(outcome.verdicts()).allMatch(Verdict::holds);
        assertThat(outcome.verdicts().getFirst().value()).isEqualTo(1733);
        assertThat(graphs.of(CanonicalTask.decode(plain))).isEmpty();
    }

    @Test
    void aGraphThatIsLargerThanTheMemoryIsLoadedOntoTheDisk() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Order { place todo = 50, done  anytime transition make : todo -> done }
                configuration A { instance a : Order  instance b : Order  instance c : Order
                  invariant even : a.done + b.todo < 100 }
                property ends : AG EF deadlock
                property answers : a.done == 49 leads to b.todo
                """));
        Task asking =
                new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        keepGraphOf(asking, graph -> graph);
        byte[] bytes = CanonicalTask.of(asking).bytes();

        try (LocalExplorer small = new LocalExplorer(
                folder.resolve("small"), new MemoryPool(2 << 20), new TaskSpaces(), graphs, Integer.MAX_VALUE)) {
            Outcome outcome =
                    small.start(bytes, CheckOptions.DEFAULT, 1).outcome().join();

            assertThat(outcome.work().exploredStates()).isZero();
            Outcomes.assertRight(CanonicalTask.decode(bytes), outcome);
        }
    }

    @Test
    void aGraphThatHasLostAPartIsSearchedAndKeptAgain() {
        Task asking = RandomClaims.task(Models.parse(Models.PUSHER), 1);
        keepGraphOf(
                asking,
                graph -> new GraphManifest(
                        graph.sections().stream()
                                .map(section -> new GraphManifest.Section(
                                        section.configuration(),
                                        section.places(),
                                        List.of(new PartName(
                                                "gone",
                                                0,
                                                section.states(),
                                                1,
                                                1,
                                                section.parts().getFirst().widths(),
                                                false))))
                                .toList(),
                        1));
        byte[] bytes = CanonicalTask.of(asking).bytes();

        Exploration search = explorer.start(bytes, CheckOptions.DEFAULT, 1);

        PlainVerdicts.assertRight(
                CanonicalTask.decode(bytes), search.outcome().join().verdicts());
        assertThat(search.outcome().join().work().exploredStates()).isEqualTo(8);
        assertThat(search.keptGraph().orElseThrow().states()).isEqualTo(8);
    }

    @Test
    void countersThatOutgrowTheFirstEncodingAreLoadedToo() {
        Task asking = RandomClaims.plainTask(Models.parse("""
                module Heap { place left = 3, some, many  transition one : left[1, 2] -> 3 * some  transition two : some[1, inf] -> 3 * many
                  transition never : many -> left when left >= 4 }
                configuration C { instance heap : Heap }
                """), 1);
        keepGraphOf(asking, graph -> graph);
        byte[] bytes = CanonicalTask.of(asking).bytes();

        Outcome outcome =
                explorer.start(bytes, CheckOptions.DEFAULT, 1).outcome().join();

        assertThat(outcome.work().exploredStates()).isZero();
        PlainVerdicts.assertRight(CanonicalTask.decode(bytes), outcome.verdicts());
    }

    @Test
    void aNewPropertyOfSeveralTasksIsJudgedOnTheirParts() {
        String asking =
                Models.PUSHER + "property again : AG EF ctl.idle  property soon : ctl.waiting leads to ctl.holding";
        try (LocalChecker checker = new LocalChecker(folder.resolve("checker"), store, 2, 1 << 28)) {
            checker.check("plain", () -> ModelReader.parse(Models.sources(Models.PUSHER)), KEEPING)
                    .result()
                    .join();
        }
        Model model = Models.parse(asking);
        Task task = new Task(
                model,
                List.of(model.initial()),
                false,
                ModelReader.parse(Models.sources(asking)).properties().stream()
                        .map(Property::claim)
                        .toList());
        byte[] bytes = CanonicalTask.of(task).bytes();

        Outcome outcome =
                explorer.start(bytes, CheckOptions.DEFAULT, 1).outcome().join();

        assertThat(outcome.work()).isEqualTo(new Work(0, 0, 0, 2, 0, 0));
        PlainVerdicts.assertRight(CanonicalTask.decode(bytes), outcome.verdicts());
    }

    /** Keeps the graph of the same task without its claims. */
    private void keepGraphOf(Task task, UnaryOperator<GraphManifest> change) {
        byte[] plain = CanonicalTask.of(new Task(task.model(), task.entries())).bytes();
        Exploration search = explorer.start(plain, KEEPING, 1);
        search.outcome().join();
        graphs.keep(CanonicalTask.decode(plain), change.apply(search.keptGraph().orElseThrow()));
    }

    /** Returns the same states for three owners, in tiny parts whose clocks are in the opposite order. */
    private GraphManifest recut(GraphManifest graph) {
        List<GraphManifest.Section> sections = new ArrayList<>();
        for (GraphManifest.Section section : graph.sections()) {
            List<PartName> names = new ArrayList<>();
            for (PartName name : section.parts()) {
                GraphPart part = graphs.parts().load(name);
                GraphPartCutter.Feed feed = cutter -> {
                    int[] tokens = new int[section.places().length];
                    for (int row = 0; row < part.markings().size(); row++) {
                        part.markings().unpackNext(row, tokens);
                        cutter.add(
                                part.configuration(),
                                PlainFields.pack(tokens),
                                part.markings().setOf(row));
                    }
                    return false;
                };
                new GraphPartCutter(
                                feed,
                                new Reversed(part.sets()),
                                _ -> PlainFields.of(section.places().length),
                                _ -> reversed(part.timedPlaces()),
                                3)
                        .forEachRemaining(small -> {
                            graphs.parts().put(small);
                            names.add(small.name());
                        });
            }
            sections.add(new GraphManifest.Section(section.configuration(), section.places(), names));
        }
        return new GraphManifest(sections, 3);
    }

    private record Reversed(ClockDiagrams sets) implements ClockDiagrams {
        @Override
        public int[] levelsOf(int set) {
            return reversed(sets.levelsOf(set));
        }

        @Override
        public int rootOf(int set) {
            return sets.rootOf(set);
        }

        @Override
        public void visitBranches(int node, BranchVisitor visitor) {
            sets.visitBranches(node, visitor);
        }
    }

    private static int[] reversed(int[] numbers) {
        return Ints.toArray(Ints.asList(numbers).reversed());
    }
}
