package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.check.TaskSpaces;
import org.reachline.compose.Composer;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.WholeGraph;

/** Holds the claims by which a job settles its doubts, by each method, to the definitions on the whole graph. */
final class OpenFaultsTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 120);
    private static final List<Allowance> FAULTS =
            List.of(Allowance.NO_STANDSTILL, Allowance.NO_TIME_LOCK, Allowance.ZERO_TIME_CYCLE);

    private final MemoryPool memory = new MemoryPool(1 << 28);

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachConfigurationHasTheFaultsOfTheDefinitions(boolean composed) {
        Multiset<Allowance> met = HashMultiset.create();
        try (LocalExplorer explorer = new LocalExplorer(folder, memory, new TaskSpaces())) {
            Function<byte[], Outcome> engine = composed
                    ? task -> new Composer(Store.NONE, memory)
                            .compose(CanonicalTask.decode(task), _ -> {})
                            .outcome()
                    : task -> explorer.start(task, CheckOptions.DEFAULT, 2)
                            .outcome()
                            .join();
            for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
                String text = BuiltInPropertiesTest.withPlannedEnds(
                        DenseModels.sampleOfWholeLanguage(seed).text(), new Random(seed));
                ParsedModel parsed = ModelReader.parse(Models.sources(text));
                if (PlainExplorer.tryExplore(Task.of(parsed.model()), 1_000).isPresent()) {
                    Set<UndecidedProperty> expected = byDefinition(parsed);
                    NoVerdictException.unlessOverBudget(() -> found(parsed, engine))
                            .ifPresent(found -> {
                                assertThat(found).as(text).isEqualTo(expected);
                                found.forEach(doubt -> met.add(doubt.what()));
                            });
                }
            }
        }
        assertThat(FAULTS).allMatch(fault -> met.count(fault) >= SEEDS / 60);
    }

    private static Set<UndecidedProperty> byDefinition(ParsedModel parsed) {
        WholeGraph graph = new WholeGraph(parsed);
        Set<UndecidedProperty> faults = new HashSet<>();
        graph.unplannedStandstills()
                .forEach(state -> faults.add(new UndecidedProperty(Allowance.NO_STANDSTILL, state.configuration())));
        graph.timeLocks()
                .forEach(state -> faults.add(new UndecidedProperty(Allowance.NO_TIME_LOCK, state.configuration())));
        graph.zeroTimeCycles()
                .forEach(state -> faults.add(new UndecidedProperty(Allowance.ZERO_TIME_CYCLE, state.configuration())));
        return faults;
    }

    private static Set<UndecidedProperty> found(ParsedModel parsed, Function<byte[], Outcome> engine) {
        Model model = parsed.model();
        List<UndecidedProperty> doubts = IntStream.range(
                        0, model.configurations().size())
                .boxed()
                .flatMap(index -> FAULTS.stream().map(fault -> new UndecidedProperty(fault, index)))
                .toList();
        KeepGroups groups = new KeepGroups(model, false);
        OpenFaults faults = new OpenFaults(parsed, new TraceBudget(Witness.MAX_MOVES));
        for (FollowUps.Question question : faults.questions(doubts, groups, entries(parsed, groups))) {
            Outcome outcome = engine.apply(question.part().canonical().bytes());
            question.answered()
                    .accept(question.part()
                            .lift(
                                    new Answer(outcome, Source.EXPLORED, List.of()),
                                    new TraceBudget(Witness.MAX_MOVES)::admit));
        }
        assertThat(faults.witnesses()).allMatch(witness -> PlainExplorer.confirms(model, witness));
        Set<UndecidedProperty> found = new HashSet<>();
        faults.witnesses().stream()
                .map(Witness::goal)
                .forEach(goal -> found.add(new UndecidedProperty(
                        goal.kind() == Goal.Kind.TIME_LOCK ? Allowance.NO_TIME_LOCK : Allowance.NO_STANDSTILL,
                        goal.configuration())));
        doubts.stream()
                .filter(doubt -> doubt.what() == Allowance.ZERO_TIME_CYCLE
                        && faults.cycleIn(doubt.configuration()).isPresent())
                .forEach(found::add);
        return found;
    }

    private static List<Integer> entries(ParsedModel parsed, KeepGroups groups) {
        Model model = parsed.model();
        Set<Integer> entries = new TreeSet<>(Set.of(model.initial()));
        for (State state : new WholeGraph(parsed).states()) {
            for (int exit : groups.exitsFrom(List.of(state.configuration()))) {
                if (model.switches().get(exit).guard().holds(state.marking())) {
                    entries.add(groups.target(exit));
                }
            }
        }
        return List.copyOf(entries);
    }
}
