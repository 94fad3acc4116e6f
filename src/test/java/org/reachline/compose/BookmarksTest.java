package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.compose.layout.Grain;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.testing.Dice;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.RandomClaims;

/** A composition goes on from the middle of its edges and of its properties. */
class BookmarksTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 300);

    private final MemoryPool memory = new MemoryPool(1 << 30);

    /** Goes on from a save, and keeps its own last one. */
    private abstract static class Life implements Budget {
        Optional<SavedCount> saved;
        private final Optional<SavedCount> earlier;

        Life(Optional<SavedCount> earlier) {
            this.earlier = earlier;
            saved = earlier;
        }

        @Override
        public Optional<SavedCount> savedCount() {
            return earlier;
        }

        @Override
        public void saveCount(Supplier<Optional<SavedCount>> copy) {
            saved = Optional.of(Cbor.read(Cbor.write(copy.get().orElseThrow()), SavedCount.class));
        }
    }

    /** Saves at every so many chances, and is killed by its first save of a loop. */
    private static final class KilledInALoop extends Life {
        private final int every;
        private int chances;

        KilledInALoop(Optional<SavedCount> earlier, int every) {
            super(earlier);
            this.every = every;
        }

        @Override
        public void poll(long statesKnown) {}

        @Override
        public boolean wantsSavedCount() {
            return ++chances >= every;
        }

        @Override
        public void saveCount(Supplier<Optional<SavedCount>> copy) {
            super.saveCount(copy);
            chances = 0;
            if (!saved.orElseThrow().loops().isEmpty()) {
                throw new CancellationException();
            }
        }
    }

    /** Judges for so many polls, and saves four times meanwhile. Those of a save do not count. */
    private static final class KilledWhileJudging extends Life {
        long polls;
        private final long mostPolls;
        private long savedAtPolls;
        private boolean judging;

        KilledWhileJudging(Optional<SavedCount> earlier, long mostPolls) {
            super(earlier);
            this.mostPolls = mostPolls;
        }

        @Override
        public void poll(long statesKnown) {
            if (judging && ++polls > mostPolls) {
                throw new CancellationException();
            }
        }

        @Override
        public void interim(Outcome outcome, List<ComponentUse> components) {
            judging = outcome.undecidedClaims() > 0;
        }

        @Override
        public boolean wantsSavedCount() {
            return judging && polls - savedAtPolls >= mostPolls / 4;
        }

        @Override
        public void saveCount(Supplier<Optional<SavedCount>> copy) {
            judging = false;
            super.saveCount(copy);
            judging = true;
            savedAtPolls = polls;
        }
    }

    @Test
    void aCompositionThatIsKilledInAnyOfItsLoopsGivesTheRightVerdicts() {
        // It has the most levels, tidies its forest at every chance, and keeps every bookmark.
        Composer fine =
                new Composer(Store.NONE, memory, new CompositionTuning(new Grain(0, 0), 0, Long.MAX_VALUE, 0, 0));
        Multiset<String> kinds = ConcurrentHashMultiset.create();
        LongStream.range(0, SEEDS).parallel().forEach(seed -> {
            Task task = RandomClaims.task(seed);
            Dice dice = new Dice(seed);
            Optional<SavedCount> saved = Optional.empty();
            for (int kills = dice.between(1, 8); ; kills--) {
                Life life = new KilledInALoop(saved, kills > 0 ? dice.between(1, 60) : Integer.MAX_VALUE);
                try {
                    Outcomes.assertRight(task, fine.compose(task, life).outcome());
                    return;
                } catch (CancellationException _) {
                    saved = life.saved;
                    addUnfinished(saved.orElseThrow().loops(), kinds);
                }
            }
        });

        assertThat(kinds.elementSet())
                .contains("edges", "waiting", "some", "every", "trap", "moments", "layers", "cone");
        assertThat(memory.usedBytes()).isZero();
    }

    private static void addUnfinished(List<SavedCount.Loop> loops, Multiset<String> kinds) {
        for (SavedCount.Loop loop : loops) {
            if (!loop.variables().isEmpty()) {
                kinds.add(loop.name().replaceAll("^\\W*(\\w+).*", "$1"));
            }
            addUnfinished(loop.inner(), kinds);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.heat leads to a.cold within 2000",
                "a.heat leads to a.cold after 100",
                "AG (a.hot implies AF a.cold)"
            })
    void aPropertyIsJudgedThoughItOutlastsEachLife(String property) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Oven(least, most) { place cold = 1, hot
                  transition heat : cold [least, most] -> hot
                  transition cool : hot [4 * least, 4 * most] -> cold }
                configuration Line { instance a : Oven(97, 113)  instance b : Oven(21, 29)  instance c : Oven(13, 17) }
                property it : %s""".formatted(property)));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        Composer composer = new Composer(Store.NONE, memory);
        KilledWhileJudging calm = new KilledWhileJudging(Optional.empty(), Long.MAX_VALUE);
        List<Verdict> whole = composer.compose(task, calm).outcome().verdicts();

        List<Verdict> verdicts = List.of();
        Optional<SavedCount> saved = Optional.empty();
        for (int lives = 0; lives < 12 && verdicts.isEmpty(); lives++) {
            Life life = new KilledWhileJudging(saved, calm.polls / 2);
            try {
                verdicts = composer.compose(task, life).outcome().verdicts();
            } catch (CancellationException _) {
                saved = life.saved;
            }
        }

        assertThat(verdicts).as("an answer within twelve lives").isEqualTo(whole);
    }
}
