package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.model.task.TimeScale;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class ComposedSetsTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 60);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Compositions compositions = new Compositions(memory);

    @Test
    void judgesRandomClaimsAsTheDefinitionsDo() {
        LongStream.range(0, SEEDS).parallel().forEach(seed -> assertJudgedRight(RandomClaims.task(seed)));
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void judgesRandomRequirementsAsTheDefinitionsDo() {
        LongStream.range(0, SEEDS / 2).parallel().forEach(seed -> assertJudgedRight(CyclingLines.task(seed)));
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void givesTimesInTheModelsOwnUnit() {
        Model model = Models.parse("""
                module Oven {
                  place cold = 1, hot, done
                  transition heat : cold[30, inf] -> hot  transition bake : hot[50, inf] -> done
                  transition empty : done[10, inf] -> cold
                }
                configuration Day { instance oven : Oven }  configuration Night extends Day {}
                initial Day  switch dusk : Day -> Night
                """);

        assertThat(TimeScale.of(model).unit()).isEqualTo(10);
        LongStream.range(0, 10).forEach(seed -> assertJudgedRight(RandomClaims.task(model, seed)));
    }

    @Test
    void findsTheLeastTimeBesideABoundThatFails() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Press {
                  place idle = 1, quick, slow, cooling, done
                  transition start : idle[1, inf] -> quick  transition stall : quick -> slow
                  transition hurry : quick -> cooling  transition recover : slow[5, inf] -> cooling
                  transition finish : cooling[1, inf] -> done  transition clear : done -> idle
                  property late : start leads to done within 3
                  property early : start leads to done after 2
                  property later : start leads to done within 4
                }
                configuration Day { instance press : Press }  initial Day
                """));
        List<Claim> claims = parsed.properties().stream().map(Property::claim).toList();

        assertJudgedRight(new Task(parsed.model(), List.of(0), false, claims));
    }

    @Test
    void judgesRandomNetsOfProcesses() {
        long judged = LongStream.range(0, SEEDS / 2)
                .parallel()
                .filter(seed -> {
                    Model net = Models.parse(ProcessNets.random(new SplittableRandom(seed)));
                    boolean small = PlainExplorer.tryExplore(Task.of(net), 500).isPresent();
                    if (small) {
                        assertJudgedRight(RandomClaims.task(net, seed));
                    }
                    return small;
                })
                .count();

        assertThat(judged).isGreaterThan(SEEDS / 8);
    }

    private void assertJudgedRight(Task task) {
        compositions.of(task).values().forEach(outcome -> PlainVerdicts.assertRight(task, outcome.verdicts()));
    }
}
