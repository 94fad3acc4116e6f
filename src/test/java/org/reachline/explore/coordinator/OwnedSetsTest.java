package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.backward.BackwardTeam;
import org.reachline.explore.disk.SpillBudget;
import org.reachline.explore.disk.SpilledShards;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.message.Spill;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.ShardExchange;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.witness.PathsIntoSets;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.CheckOptions.Method;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.property.ClaimJudge;
import org.reachline.property.GoalSearch;
import org.reachline.property.MoveFilter;
import org.reachline.property.PlainVerdicts;
import org.reachline.property.SetOperation;
import org.reachline.property.TraceCheck;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.warning.InstantCycles;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.DenseModels;
import org.reachline.testing.ExactScans;
import org.reachline.testing.InterruptedScans;
import org.reachline.testing.MemoryFiles;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.PolledTimers;
import org.reachline.testing.RandomModels;
import org.reachline.testing.TinySlices;
import org.reachline.testing.WatchedStations;

/** Drives real owners without the protocol, which the simulation covers. */
class OwnedSetsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 400);

    @Test
    void everyKindOfGoalHasAPathThatReplays() {
        Multiset<Goal.Kind> kinds = HashMultiset.create();
        for (long seed = 0; seed < SEEDS; seed++) {
            Task task = seed % 4 == 0
                    ? RandomModels.task(seed)
                    : DenseModels.sampleOfWholeLanguage(seed).task();
            Outcome expected = PlainExplorer.explore(task);
            try (Owners owners = Owners.drawn(task, seed)) {
                GoalSearch search = new GoalSearch(task, owners.sets);
                List<Witness> witnesses = new ArrayList<>(search.timeLocks(
                        IntStream.range(0, expected.shares().size()).boxed().toList(), _ -> {}));
                expected.witnesses().forEach(plain -> witnesses.add(search.witness(plain.goal())));
                witnesses.forEach(witness -> kinds.add(witness.goal().kind()));

                Outcomes.assertAgree(
                        task,
                        expected,
                        new Outcome(true, expected.shares(), witnesses, Work.NONE, List.of(), true),
                        "seed " + seed);
            }
        }
        assertThat(Goal.Kind.values()).allMatch(kind -> kinds.count(kind) >= SEEDS / 100);
    }

    /** Each search numbers its sets from the start, while the last one's releases still wait for a wave. */
    @Test
    void aSetsNumberCanBeUsedAgainInTheWaveThatReleasesIt() {
        for (long seed = 0; seed < SEEDS / 8; seed++) {
            Task task = DenseModels.sampleOfWholeLanguage(seed).task();
            try (Owners owners = Owners.drawn(task, seed)) {
                for (Witness plain : PlainExplorer.explore(task).witnesses()) {
                    Witness found = new GoalSearch(task, owners.sets).witness(plain.goal());

                    assertThat(PlainExplorer.confirms(task.model(), found))
                            .as("seed " + seed)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void randomRequirementsAreJudgedAsTheDefinitionsDo() {
        for (long seed = 0; seed < SEEDS / 8; seed++) {
            Task task = CyclingLines.task(seed);
            try (Owners owners = Owners.drawn(task, seed)) {
                PlainVerdicts.assertRight(task, ClaimJudge.judge(task, owners.sets));
            }
        }
    }

    @Test
    void soAreThoseOfLinesUnderAnExactScan() {
        assertJudgedAndTracedWithZones(ExactScans::task);
    }

    @Test
    void soAreThoseOfTimersThatAScanPolls() {
        assertJudgedAndTracedWithZones(seed -> PolledTimers.sample(seed).task());
    }

    private static void assertJudgedAndTracedWithZones(LongFunction<Task> tasks) {
        for (long seed = 0; seed < SEEDS / 16; seed++) {
            Task task = tasks.apply(seed);
            int slices = seed % 7 == 6 ? 2 : 0;
            try (Owners owners = seed % 5 == 4
                    ? new Owners(task, 1, 3, 0, Method.ZONES)
                    : new Owners(task, seed % 3 == 2 ? 2 : 1, 1, slices, Method.ZONES)) {
                PlainVerdicts.assertRight(task, ClaimJudge.judge(task, owners.sets));
                for (Witness plain : PlainExplorer.explore(task).witnesses()) {
                    Witness found = new GoalSearch(task, owners.sets).witness(plain.goal());

                    assertThat(PlainExplorer.confirms(task.model(), found))
                            .as("seed " + seed)
                            .isTrue();
                }
            }
        }
    }

    @Test
    void noScanIsSkippedThatIsUnlikeTheIdleOnes() {
        for (Task task : InterruptedScans.tasks()) {
            try (Owners owners = new Owners(task, 1, 1, 0, Method.ZONES)) {
                PlainVerdicts.assertRight(task, ClaimJudge.judge(task, owners.sets));
            }
        }
    }

    /** A pass that took a round for each of these scans would not end. The stroke may end just after a scan, so it is seen up to 10 later. */
    @Test
    void strokesOfAHundredMillionScansAreJudgedExactly() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
      module Scan { output event solve = run  place waiting = 1, solving
        transition sample : waiting[10, 10] -> solving  transition run : solving -> waiting }
      module Cylinder { input event solve  place moving = 1, out, dwelling
        transition arrive : moving[900000003, 1000000000] -> out  transition see : out -> dwelling on solve
        transition leave : dwelling[500000001, inf] -> moving on solve }
      configuration Line { instance scan : Scan  instance c : Cylinder  connect scan.solve -> c.solve }
      property seen : c.leave leads to c.see after 900000000 within 1000000020
      property rests : AG AF c.dwelling  property works : live c.leave"""));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        try (Owners owners = new Owners(task, 1, 1, 0, Method.ZONES)) {
            List<Verdict> verdicts = ClaimJudge.judge(task, owners.sets);

            assertThat(verdicts).hasSize(3).allMatch(Verdict::holds);
            assertThat(verdicts.getFirst().least()).isEqualTo(900_000_010);
            assertThat(verdicts.getFirst().value()).isEqualTo(1_000_000_010);
        }
    }

    @Test
    void aRememberedPathDoesNotGoOnThroughAnExit() {
        Model line = Models.parse("""
                module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit }
                configuration A { instance lamp : Lamp }""");
        Switch exit = new Switch(
                "exit",
                0,
                Switch.OUTSIDE,
                Formula.always(),
                List.of(),
                false,
                false,
                false,
                line.configurations().getFirst().location());
        Task task = new Task(
                new Model(line.configurations(), List.of(exit), line.rules(), 0), List.of(0), false, List.of());
        State entry = State.declared(task.model(), 0);
        try (Owners owners = new Owners(task, 1)) {
            PathsIntoSets paths = new PathsIntoSets(task, owners.sets, new MemoryPool(1 << 28), 1_000);
            paths.remember(entry, List.of(), entry);

            assertThat(paths.find(entry, OwnedSets.ALL)).contains(List.of());
        }
    }

    @Test
    void pathsThatAreGuessedAsForALargeGraphShowTheirFailuresAndSpareMostSearches() {
        int[] searches = new int[2];
        for (long seed = 0; seed < SEEDS / 4; seed++) {
            Task task = seed % 2 == 0 ? WatchedStations.task(seed) : CyclingLines.task(seed);
            State entry = State.declared(task.model(), task.entries().getFirst());
            for (int guessing = 0; guessing < 2; guessing++) {
                try (Owners owners = Owners.drawn(task, seed)) {
                    OwnedSets sets = new OwnedSets(task, guessing * 100_000_000L, new MemoryPool(1 << 28), owners::run);
                    PlainVerdicts.assertRight(task, ClaimJudge.judge(task, sets));
                    for (SetOrder order : owners.given) {
                        searches[guessing] += order instanceof SetOrder.Seek seek
                                        && seek.start().equals(entry)
                                ? 1
                                : 0;
                    }
                }
            }
        }
        assertThat(searches[1]).isLessThan(searches[0] / 3);
    }

    @Test
    void whatHeadwayShowsOfEachPlaceIsWhatASearchOnClocksFinds() {
        int spared = 0;
        for (long seed = 0; seed < SEEDS / 2; seed++) {
            Task task = switch ((int) (seed % 4)) {
                case 0 -> DenseModels.sampleOfWholeLanguage(seed).task();
                case 1 -> CyclingLines.task(seed);
                default -> WatchedStations.task(seed);
            };
            try (Owners plain = new Owners(task, 1);
                    Owners owners = Owners.drawn(task, seed)) {
                OwnedSets large = new OwnedSets(task, Long.MAX_VALUE, new MemoryPool(0), owners::run);
                // No shortcut is taken through a set that a search has made.
                plain.sets.compute(1, new SetOperation.EveryPath(OwnedSets.ALL, OwnedSets.ALL, MoveFilter.ALL));
                int places = task.model().configurations().stream()
                        .mapToInt(net -> net.places().size())
                        .min()
                        .orElseThrow();
                for (int goal = 2; goal < 2 + 4 * places; goal += 2) {
                    Formula formula = Formula.having(new int[] {(goal - 2) / 4}, new int[] {goal / 2 % 2});
                    owners.given.clear();
                    for (OwnedSets sets : List.of(plain.sets, large)) {
                        sets.compute(
                                goal,
                                new SetOperation.Marking(Collections.nCopies(
                                        task.model().configurations().size(), formula)));
                    }
                    plain.sets.compute(goal + 1, new SetOperation.SomePath(1, goal, MoveFilter.ALL));
                    large.compute(goal + 1, new SetOperation.SomePath(OwnedSets.ALL, goal, MoveFilter.ALL));
                    assertThat(large.count(goal + 1)).as("seed " + seed).isEqualTo(plain.sets.count(goal + 1));
                    boolean onClocks = owners.given.stream()
                            .anyMatch(order -> order instanceof SetOrder.Compute compute
                                    && compute.operation() instanceof SetOperation.SomePath);
                    spared += !onClocks && owners.given.stream().anyMatch(SetOrder.Fired.class::isInstance) ? 1 : 0;
                }
            }
        }
        assertThat(spared).isGreaterThan(SEEDS / 20);
    }

    @Test
    void aWindowThatCanBeMissedMakesNoHeadway() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Cell { place scan = 1, moving = 1, out, held = 1
                  transition tick : scan[1, 1] -> scan  transition free : held[1, 5] ->
                  transition arrive : moving[3, 3] -> out when not held }
                configuration Line { instance c : Cell }
                property arrives : AG EF c.out"""));
        Task task = new Task(
                parsed.model(),
                List.of(parsed.model().initial()),
                false,
                Lists.transform(parsed.properties(), Property::claim));
        try (Owners owners = new Owners(task, 2)) {
            OwnedSets large = new OwnedSets(task, Long.MAX_VALUE, new MemoryPool(1 << 28), owners::run);
            assertThat(ClaimJudge.judge(task, large).getFirst().holds()).isFalse();
        }
    }

    @Test
    void theStructureRulesOutCyclesInNoTimeOnlyWhereTheMarkingsHaveNone() {
        int ruledOut = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            Task task = seed % 2 == 0
                    ? WatchedStations.task(seed)
                    : DenseModels.sampleOfWholeLanguage(seed).task();
            if (InstantCycles.areRuledOut(task.model())) {
                ruledOut++;
                try (Owners owners = Owners.drawn(task, seed)) {
                    assertThat(owners.sets.mayStepForEver(OwnedSets.ALL, MoveFilter.ALL.inNoTime(task.model())))
                            .as("seed " + seed)
                            .isFalse();
                }
            }
        }
        assertThat(ruledOut).isBetween(SEEDS / 20, SEEDS - SEEDS / 20);
    }

    @Test
    void aStationsResponseIsOftenProvedOnItsModulesAndAlwaysJudgedAsTheDefinitionsDo() {
        int proved = 0;
        int searched = 0;
        for (long seed = 0; seed < SEEDS / 2; seed++) {
            Task task = WatchedStations.task(seed);
            for (Claim claim : task.claims()) {
                Task one = new Task(task.model(), task.entries(), false, List.of(claim));
                try (Owners owners = Owners.drawn(one, seed)) {
                    List<Verdict> verdicts = ClaimJudge.judge(one, owners.sets);
                    PlainVerdicts.assertRight(one, verdicts);
                    if (verdicts.getFirst().holds()
                            && verdicts.getFirst().value().signum() > 0) {
                        boolean hasCone = owners.given.stream().anyMatch(SetOrder.Cone.class::isInstance);
                        proved += hasCone ? 0 : 1;
                        searched += hasCone ? 1 : 0;
                    }
                }
            }
        }
        assertThat(proved).isGreaterThan(SEEDS / 8);
        assertThat(searched).isGreaterThan(SEEDS / 8);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40_000, 2_000_000_000})
    void theShortestTimeCostsNothingForTheLengthOfATimer(int timer) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Oven { place cold = 1, hot, done, door = 1, open
                  transition heat : cold[1, 2] -> hot  transition bake : hot[%1$d, inf] -> done
                  transition lift : door[2, 2] -> open }
                configuration Line { instance oven : Oven }
                property early : oven.lift leads to oven.bake after %1$d""".formatted(timer)));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        try (Owners owners = new Owners(task, 2)) {
            Verdict verdict = ClaimJudge.judge(task, owners.sets).getFirst();

            assertThat(verdict.least()).isEqualTo(timer - 1L);
            assertThat(verdict.value()).isEqualTo(timer);
            assertThat(verdict.trace().moves()).extracting(Move::delay).containsExactly(1L, 1L, timer - 1L);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 40_000, 2_000_000_000})
    void theLongestTimeAndItsTraceCostNothingForTheLengthOfATimer(int timer) {
        Model model = Models.parse("""
                module Oven { place cold = 1, hot, done, door = 1, open
                  transition heat : cold[%1$d, inf] -> hot  transition bake : hot[%1$d, inf] -> done
                  transition lift : door[2, 2] -> open }
                configuration Line { instance oven : Oven  invariant early : not oven.done }""".formatted(timer));
        StateFormula waiting = new StateFormula.Marking(List.of(
                model.configurations().getFirst().invariants().getFirst().formula()));
        Task task =
                new Task(model, List.of(0), false, List.of(new Claim.LeadsTo(waiting, StateFormula.not(waiting), 1)));
        try (Owners owners = new Owners(task, 1)) {
            Verdict verdict = ClaimJudge.judge(task, owners.sets).getFirst();

            assertThat(verdict.value()).isEqualTo(2L * timer);
            assertThat(verdict.trace().moves()).extracting(Move::delay).containsExactly(2L, timer - 2L, (long) timer);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchingBesideAJobTakesFewMoreRoundsIfTheJobIsLonger(boolean restarts) {
        List<Integer> orders = new ArrayList<>();
        for (int length : List.of(600, 6_000_000)) {
            ParsedModel parsed = ModelReader.parse(Models.sources("""
      module Job { place working = 1, done  transition finish : working[500, %d] -> done  transition again : done[10, 20] -> working }
      configuration A { instance job : Job }
      configuration B extends A {}
      initial A
      switch there : A -> B keep all
      switch back : B -> A %s
      property ends : job.working leads to job.done""".formatted(length, restarts ? "" : "keep all")));
            Task task =
                    new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
            try (Owners owners = new Owners(task, 2, 1, 0, Method.ZONES)) {
                Verdict verdict = ClaimJudge.judge(task, owners.sets).getFirst();

                assertThat(verdict.holds()).isEqualTo(!restarts);
                assertThat(verdict.value()).isEqualTo(restarts ? null : BigInteger.valueOf(length));
                orders.add(owners.given.size());
            }
        }
        assertThat(orders.getLast()).isLessThan(3 * orders.getFirst());
    }

    @ParameterizedTest
    @CsvSource({"3, false", "1, true"})
    void aResponseThatFailsByACycleCostsNoMoreForADistantLimit(int count, boolean switches) {
        List<Long> portions = new ArrayList<>();
        for (int limit : List.of(40, 1_000_000)) {
            Task task = presses(switches, "a.busy leads to a.done within " + limit);
            try (Owners owners = new Owners(task, count)) {
                Verdict verdict = ClaimJudge.judge(task, owners.sets).getFirst();

                assertThat(verdict.holds()).isFalse();
                assertThat(verdict.value()).isNull();
                assertThat(owners.given).noneMatch(order -> order instanceof SetOrder.Stays stays && !stays.brief());
                portions.add(owners.portions);
            }
        }
        assertThat(portions.getLast()).isLessThan(portions.getFirst() * 9 / 8);
    }

    @Test
    void aResponseThatStepsPutOffForEverTakesOneSearchForSuchPaths() {
        Task task = presses(true, "a.busy leads to a.done within 40");
        try (Owners owners = new Owners(task, 1)) {
            Verdict verdict = ClaimJudge.judge(task, owners.sets).getFirst();

            assertThat(verdict.holds()).isFalse();
            assertThat(verdict.lacksTrace()).isFalse();
            assertThat(owners.given)
                    .filteredOn(order -> order instanceof SetOrder.Compute compute
                            && compute.operation() instanceof SetOperation.EveryPath)
                    .hasSize(1);
        }
    }

    @Test
    void aBoundThatIsMissedByLittleTakesNoSearchForEndlessWaits() {
        Task task = presses(true, "a.finish leads to a.load within 3");
        try (Owners owners = new Owners(task, 1)) {
            Verdict verdict = ClaimJudge.judge(task, owners.sets).getFirst();

            assertThat(verdict.holds()).isFalse();
            assertThat(verdict.value()).isEqualTo(4);
            assertThat(owners.given)
                    .noneMatch(
                            order -> order instanceof SetOrder.Stays stays && stays.limit() == Claim.LeadsTo.NO_LIMIT);
        }
    }

    @Test
    void responsesAreJudgedAsTheDefinitionsDoAfterEachBriefSearchHasGivenUp() {
        int spared = 0;
        int repeated = 0;
        for (long seed = 0; seed < SEEDS / 4; seed++) {
            Task task = seed % 2 == 0 ? WatchedStations.task(seed) : CyclingLines.task(seed);
            Multiset<Boolean> brief = HashMultiset.create();
            UnaryOperator<SetOrder> givingUp = order -> {
                if (!(order instanceof SetOrder.Stays stays) || stays.limit() == Claim.LeadsTo.NO_LIMIT) {
                    return order;
                }
                brief.add(stays.brief());
                SetOperation nothing = new SetOperation.Difference(OwnedSets.ALL, OwnedSets.ALL);
                return stays.brief() ? new SetOrder.Compute(stays.set(), nothing) : order;
            };
            try (Owners owners = Owners.drawn(task, seed)) {
                OwnedSets sets = new OwnedSets(
                        task,
                        0,
                        new MemoryPool(1 << 28),
                        orders -> owners.run(orders.stream().map(givingUp).toList()));
                PlainVerdicts.assertRight(task, ClaimJudge.judge(task, sets));
            }
            repeated += brief.count(false);
            spared += brief.count(true) - brief.count(false);
        }
        assertThat(spared).isGreaterThan(SEEDS / 100);
        assertThat(repeated).isGreaterThan(SEEDS / 20);
    }

    /** Each press may spoil its part again and again. Their clocks drift apart, so the sets are large. */
    private static Task presses(boolean switches, String property) {
        String line = "{ instance a : Press(7) instance b : Press(11) instance c : Press(13) instance d : Press(9) }";
        String modes = "configuration B " + line
                + " initial A switch there : A -> B keep a, b, c, d switch back : B -> A keep a, b, c, d";
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Press(time) { place busy = 1, spoilt, done
                  transition finish : busy[time, time] -> done  transition spoil : busy[time, time] -> spoilt
                  transition retry : spoilt[3, 3] -> busy  transition load : done[4, 4] -> busy }
                configuration A %s %s
                property answers : %s""".formatted(line, switches ? modes : "", property)));
        return new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void ownersWithNoRoomForTheLogOfASearchMoveItToDisk(int count) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Order { place todo = 24, done  anytime transition make : todo -> done }
                configuration A { instance a : Order  instance b : Order  instance c : Order }
                property safe : AG a.done + b.done + c.done < 72
                property again : AG EF a.done + b.done + c.done < 70
                property until : not E[a.done >= b.done U b.done + c.done == 48]
                property answer : a.done + b.done + c.done == 71 leads to a.todo == 24"""));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        try (Owners owners = new Owners(task, count)) {
            owners.roomToSeekBytes = 40_000;
            List<Verdict> verdicts = ClaimJudge.judge(task, owners.sets);

            assertThat(verdicts).hasSize(4).allMatch(verdict -> verdict.trace().path() == Witness.Path.WHOLE);
            for (int index = 0; index < verdicts.size(); index++) {
                Verdict.Trace trace = verdicts.get(index).trace();
                assertThat(new TraceCheck(
                                        new Interpreter(task.model()),
                                        task.claims().get(index),
                                        trace)
                                .fault(0))
                        .isNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void ownersWithNoRoomToListTheEnteringMovesStillJudgeASoundLine(int count) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Order { place todo = 24, done  anytime transition make : todo -> done }
                module Oven { place cold = 1, hot  transition heat : cold[1, 2] -> hot }
                configuration A { instance a : Order  instance b : Order  instance c : Order  instance oven : Oven }
                property ends : AG EF a.done + b.done + c.done == 72
                property heats : oven.cold leads to oven.hot within 2"""));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        try (Owners owners = new Owners(task, count)) {
            owners.roomOnMarkingsBytes = 250_000;
            List<Verdict> verdicts = ClaimJudge.judge(task, owners.sets);

            assertThat(verdicts).allMatch(Verdict::holds);
            assertThat(verdicts.getLast().value()).isEqualTo(2);
            assertThat(owners.sets.mayStepForEver(
                            OwnedSets.ALL,
                            MoveFilter.stepsAnd(
                                            task.model(),
                                            index -> task.model()
                                                    .switches()
                                                    .get(index)
                                                    .urgent())
                                    .avoiding(task.model(), Transition::anytime)))
                    .isFalse();
        }
    }

    /**
     * An owner works only while those before it cannot. So a path may be found before the last has begun its part of that
     * search, or ended the one before.
     */
    private static final class Owners implements AutoCloseable {
        final OwnedSets sets;
        final List<SetOrder> given = new ArrayList<>();
        /** How many portions of work the orders have taken. */
        long portions;

        private final List<BackwardShards> owners = new ArrayList<>();
        final List<MemoryFiles> files = new ArrayList<>();
        private final List<MemoryPool> pools = new ArrayList<>();

        /** The most memory that is left to each owner once a search for a path has its columns. */
        long roomToSeekBytes = Long.MAX_VALUE;
        /** The same before a search without clocks. */
        long roomOnMarkingsBytes = Long.MAX_VALUE;

        /** Up to three owners, in memory or on disk, or one with a team of three threads. They hold diagrams or zones. */
        static Owners drawn(Task task, long seed) {
            Method method = seed % 7 < 3 ? Method.ZONES : Method.EXPLORE;
            return seed % 5 == 4
                    ? new Owners(task, 1, 3, 0, method)
                    : new Owners(task, 1 + (int) (seed % 3), 1, seed % 11 < 3 ? 2 + (int) (seed % 11) : 0, method);
        }

        Owners(Task task, int count) {
            this(task, count, 1, 0, Method.EXPLORE);
        }

        /** With any {@code slices}, each owner is on disk, and has so many. With three, it counts words. */
        Owners(Task task, int count, int threads, int slices, Method method) {
            ClockSetSpace space = new ClockSetSpace(task, new WorkLimits(16, 1 << 10));
            byte[] ofSets = new byte[MarkingCodec.WIDEST];
            byte[] encoding =
                    space.encodingFor(CheckOptions.DEFAULT.keepingGraph(slices == 3 ? Method.WORDS : method), ofSets);
            ShardMap map = ShardMap.even(new byte[0], count);
            List<Shards> forward = new ArrayList<>();
            for (int self = 0; self < count; self++) {
                pools.add(new MemoryPool(1 << 28));
                MemoryPool pool = pools.getLast();
                long seed = self + 1L;
                Supplier<MemoryShards> tables = () -> space.newShards(encoding, pool, seed);
                files.add(new MemoryFiles());
                forward.add(
                        slices == 0
                                ? tables.get()
                                : new SpilledShards(
                                        task.model().configurations().size(),
                                        tables,
                                        stored -> space.turnBackward(encoding, TinySlices.of(stored, slices), pool),
                                        files.getLast(),
                                        new SpillBudget(pool, new Spill(1, 1), 1_000, own -> own)));
                forward.getLast().assign(map, self);
            }
            forward.getFirst().addEntries();
            while (deliver(forward) || forward.stream().anyMatch(Shards::expand)) {}
            forward.getFirst().useThreads(threads);
            while (threads > 1 && forward.getFirst().countSome().isEmpty()) {}
            forward.forEach(shards -> owners.add(shards.turnBackward(map, owners.size(), files.get(owners.size()))));
            owners.getFirst().useThreads(threads);
            assertThat(owners.getFirst() instanceof BackwardTeam).isEqualTo(threads > 1);
            sets = new OwnedSets(task, 0, pools.getFirst(), this::run);
        }

        private List<SetOrder.Answer> run(List<SetOrder> orders) {
            given.addAll(orders);
            List<MemoryAccount> ballast = pools.stream().map(MemoryAccount::new).toList();
            if (orders.getLast() instanceof SetOrder.SurePaths || orders.getLast() instanceof SetOrder.Stepping) {
                ballast.forEach(account -> account.take(Math.max(0, account.roomBytes() - roomOnMarkingsBytes)));
            }
            owners.forEach(owner -> owner.obey(orders));
            if (orders.getLast() instanceof SetOrder.Seek) {
                ballast.forEach(account -> account.take(Math.max(0, account.roomBytes() - roomToSeekBytes)));
            }
            List<SetOrder.Answer> answers = new ArrayList<>();
            boolean more;
            do {
                more = owners.stream().anyMatch(ShardExchange::expand);
                portions++;
                if (deliver(owners)) {
                    assertThat(orders.getLast()).matches(SetOrder::needsBatches, "may send batches");
                }
                owners.forEach(owner -> answers.addAll(owner.takeAnswers()));
            } while (more && (answers.isEmpty() || !(orders.getLast() instanceof SetOrder.Seek)));
            ballast.forEach(MemoryAccount::close);
            return answers;
        }

        private static boolean deliver(List<? extends ShardExchange> all) {
            boolean any = false;
            for (ShardExchange sender : all) {
                while (sender.hasOutgoing()) {
                    any = true;
                    sender.drain((owner, batch) -> all.get(owner).absorb(batch));
                }
            }
            return any;
        }

        @Override
        public void close() {
            owners.forEach(ShardExchange::close);
            assertThat(files).allMatch(left -> left.contents.isEmpty());
        }
    }
}
