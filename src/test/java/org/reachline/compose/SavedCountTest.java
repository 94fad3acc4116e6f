package org.reachline.compose;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.compose.layout.Grain;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.testing.Dice;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.RandomClaims;
import org.reachline.testing.RandomModels;
import org.reachline.testing.ScaledModels;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.line.LineText;

class SavedCountTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 150);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Composer composer = new Composer(Store.NONE, memory);

    /** Goes on from a count, and saves at every so many chances. */
    private static class Saving implements Budget {
        final List<SavedCount> counts = new ArrayList<>();
        private final Optional<SavedCount> earlier;
        private final int every;
        private int chances;
        boolean counted;

        Saving(Optional<SavedCount> earlier, int every) {
            this.earlier = earlier;
            this.every = every;
        }

        @Override
        public void poll(long statesKnown) {}

        @Override
        public void allStatesKnown() {
            counted = true;
        }

        @Override
        public Optional<SavedCount> savedCount() {
            return earlier;
        }

        @Override
        public boolean wantsSavedCount() {
            return ++chances >= every || counted;
        }

        @Override
        public void saveCount(Supplier<Optional<SavedCount>> copy) {
            chances = 0;
            counts.add(Cbor.read(Cbor.write(copy.get().orElseThrow()), SavedCount.class));
        }
    }

    @Test
    void aCompositionThatGoesOnFromAnySavedCountGivesTheRightAnswer() {
        long partial = LongStream.range(0, SEEDS)
                .parallel()
                .map(seed -> {
                    Task task = seed % 3 == 0
                            ? RandomClaims.task(seed)
                            : seed % 3 == 1
                                    ? RandomModels.task(seed)
                                    : ScaledModels.tasks(seed).getLast();
                    Saving first = new Saving(Optional.empty(), 1);
                    Outcomes.assertRight(task, composer.compose(task, first).outcome());
                    for (int index : List.of(first.counts.size() / 2, first.counts.size() - 1)) {
                        Saving second = new Saving(Optional.of(first.counts.get(index)), 1);
                        Outcomes.assertRight(
                                task, composer.compose(task, second).outcome());
                        Outcomes.assertRight(
                                task,
                                composer.compose(
                                                task,
                                                new Saving(
                                                        second.counts.stream().findFirst(), Integer.MAX_VALUE))
                                        .outcome());
                    }
                    assertThat(first.counts.getLast().complete()).isTrue();
                    return first.counts.size() > 4 ? 1 : 0;
                })
                .sum();

        assertThat(partial).isGreaterThan(SEEDS / 4);
        assertThat(memory.usedBytes()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"SAFETY, 2000", "TRANSFER, 40"})
    void aCountThatGoesOnFromALateOneTakesLessWorkThanAWholeOne(Family family, int chancesPerSave) {
        Task task = Task.of(Models.parse(LineText.alone(family.design("Line", 1e8, 2))));
        Saving first = new Saving(Optional.empty(), chancesPerSave);
        Outcome whole = composer.compose(task, first).outcome();
        SavedCount late = first.counts.stream()
                .filter(count -> !count.complete())
                .toList()
                .getLast();
        Saving second = new Saving(Optional.of(late), Integer.MAX_VALUE);

        assertThat(composer.compose(task, second).outcome().shares()).isEqualTo(whole.shares());
        assertThat(late.complete()).isFalse();
        assertThat(second.counts.getLast().work() - late.work())
                .isLessThan(first.counts.getLast().work() * 3 / 4);
    }

    @Test
    void theCountOfAPlainNetIsSavedBeforeItIsComplete() {
        Task task = Task.of(Models.parse("""
                module Loop { place waiting[0] = 6
                  for k in 1..10 { place waiting[k], working[k], free[k] = 1
                    transition start[k] : waiting[k - 1] + free[k] -> working[k]
                    transition end[k] : working[k] -> waiting[k] + free[k] }
                  transition back : waiting[10] -> waiting[0] }
                configuration Net { instance loop : Loop }"""));
        Saving saving = new Saving(Optional.empty(), 1);

        composer.compose(task, saving);

        long half = saving.counts.getLast().work() / 2;
        assertThat(saving.counts)
                .as("counts that were saved on the way")
                .anyMatch(count -> !count.complete() && count.work() > half);
    }

    @Test
    void theEdgesOfAConfigurationAreNotCountedAgain() {
        Task task = Task.of(Models.parse(LineText.alone(Family.TRANSFER.design("Line", 1e6, 2))));
        Saving first = new Saving(Optional.empty(), Integer.MAX_VALUE);
        composer.compose(task, first);
        SavedCount last = first.counts.getLast();
        Map<Integer, Share> marked = Maps.transformValues(
                last.shares(),
                share -> new Share(share.states(), BigInteger.TEN, share.neverFired(), share.switchOnly()));
        SavedCount altered = new SavedCount(
                last.order(), last.work(), true, last.levels(), last.moments(), last.turns(), marked, List.of());

        assertThat(composer.compose(task, new Saving(Optional.of(altered), 1))
                        .outcome()
                        .shares())
                .extracting(Share::edges)
                .containsOnly(BigInteger.TEN);
    }

    @Test
    void aCountIsSavedThoughItsDiagramsTakeMuchOfTheMemory() {
        Task task = Task.of(Models.parse(LineText.alone(Family.TRANSFER.design("Line", 1e8, 2))));
        Saving saving = new Saving(Optional.empty(), Integer.MAX_VALUE);

        new Composer(Store.NONE, new MemoryPool(64 << 20)).compose(task, saving);

        assertThat(saving.counts.getLast().complete()).isTrue();
    }

    @Test
    void aCompositionThatIsKilledAgainAndAgainGivesTheRightAnswer() {
        // It has the most levels, and tidies its forest at every chance.
        Composer fine =
                new Composer(Store.NONE, memory, new CompositionTuning(new Grain(0, 0), 0, Long.MAX_VALUE, 0, 0));
        long savesBelowTheTop = LongStream.range(0, SEEDS)
                .parallel()
                .map(seed -> {
                    Task task = seed % 4 < 2 ? RandomClaims.task(seed) : RandomModels.task(seed);
                    return savesUntilTheRightAnswer(seed % 2 == 0 ? fine : composer, task, new Dice(seed)).stream()
                            .flatMap(count ->
                                    count.moments().keySet().stream().filter(mode -> doneParts(count, mode) > 1))
                            .count();
                })
                .sum();

        assertThat(savesBelowTheTop).isGreaterThan(SEEDS / 4);
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void aCompositionEndsThoughTheEdgesOfOneModeOutlastEachLife() {
        Task task = Task.of(Models.parse(LineText.alone(Family.TRANSFER.design("Line", 1e6, 2))));
        ShortLife calm = new ShortLife(Optional.empty(), Long.MAX_VALUE);
        Outcome whole = composer.compose(task, calm).outcome();
        assertThat(calm.pollsForEdges).isGreaterThan(3);

        Optional<SavedCount> saved =
                calm.counts.stream().filter(SavedCount::complete).findFirst();
        boolean answered = false;
        for (int lives = 0; lives < 10 && !answered; lives++) {
            ShortLife life = new ShortLife(saved, calm.pollsForEdges / 2);
            try {
                assertThat(composer.compose(task, life).outcome().shares()).isEqualTo(whole.shares());
                answered = true;
            } catch (CancellationException _) {
                saved = life.counts.isEmpty() ? saved : Optional.of(life.counts.getLast());
            }
        }

        assertThat(answered).as("an answer within ten lives").isTrue();
    }

    /** Once it has all states, it saves at every chance, and is killed after so many polls, unless it has shown its counts by then. */
    private static final class ShortLife extends Saving {
        /** The longest that the edges of one configuration have taken. */
        long pollsForEdges;

        private final long mostPolls;
        private long polls;
        private long savedAtPolls;
        private boolean shown;

        ShortLife(Optional<SavedCount> earlier, long mostPolls) {
            super(earlier, Integer.MAX_VALUE);
            this.mostPolls = mostPolls;
        }

        @Override
        public void poll(long statesKnown) {
            if (counted && !shown && ++polls > mostPolls) {
                throw new CancellationException();
            }
        }

        @Override
        public void interim(Outcome outcome, List<ComponentUse> components) {
            shown = true;
        }

        @Override
        public void saveCount(Supplier<Optional<SavedCount>> copy) {
            super.saveCount(copy);
            if (counts.getLast().loops().isEmpty()) {
                pollsForEdges = Math.max(pollsForEdges, polls - savedAtPolls);
                savedAtPolls = polls;
            }
        }
    }

    private static int doneParts(SavedCount count, int configuration) {
        return requireNonNull(count.moments().get(configuration)).roots().length
                - 1
                - SavedCount.Loop.setsOf(count.loops())
                - Collections.frequency(requireNonNull(count.turns()), configuration);
    }

    /** Each life goes on from the save of the one before, and each but the last ends with its own first save. */
    private static List<SavedCount> savesUntilTheRightAnswer(Composer composer, Task task, Dice dice) {
        List<SavedCount> saves = new ArrayList<>();
        int kills = dice.between(1, 20);
        while (true) {
            int chances = saves.size() < kills ? dice.between(1, 12) : Integer.MAX_VALUE;
            Saving life = new Saving(saves.reversed().stream().findFirst(), chances) {
                @Override
                public void saveCount(Supplier<Optional<SavedCount>> copy) {
                    super.saveCount(copy);
                    if (!counts.getLast().complete()) {
                        throw new CancellationException();
                    }
                }
            };
            try {
                Outcomes.assertRight(task, composer.compose(task, life).outcome());
                return saves;
            } catch (CancellationException _) {
                saves.addAll(life.counts);
            }
        }
    }
}
