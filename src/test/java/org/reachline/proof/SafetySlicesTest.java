package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.walk.WalkDecider;

/** Each line has robots beside it, and so little memory that no proof can have all its stations. */
class SafetySlicesTest {
    private static final String MODULES = """
            module Oven { input required event freed  output event sent = leave  place slots = 3, hot, door = 1
              transition enter : slots + door[400, 900] -> hot  transition leave : hot[2000, 2100] -> door  transition book : -> slots on freed }
            module Cooler { input required event put  output event gone = leave  place room = 3, boards
              transition store : room -> boards on put  transition leave : boards[700, 4000] -> room }
            module Lock { input condition asks[1..4]  place free = 1
              for k in 1..4 { output condition grants[k] = held[k]  place held[k]
                transition give[k] : free -> held[k] when asks[k]  transition back[k] : held[k] -> free when not asks[k] } }
            module Steps(time) { input condition granted, parked  output condition asks = not idle  output event go = use
              place idle = 1, waiting, using  transition ask : idle[time, 2 * time] -> waiting
              transition use : waiting -> using when granted  transition leave : using -> idle when parked }
            module Gun(time) { input required event go  output condition parked = off  place off = 1, working
              transition begin : off -> working on go  transition end : working[time, time + 450] -> off }
            module User(time) { input condition granted  output condition asks = steps.asks
              instance steps : Steps(time)  instance gun : Gun(time)
              connect granted -> steps.granted  connect steps.go -> gun.go  connect gun.parked -> steps.parked }
            """;

    private static Board decide(String text) {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(PaintShop.model(MODULES + text)))));
        WalkDecider.FIRST.decide(board, Resources.of(1, 1 << 28));
        LadderRuns.onCovers().decide(board, Resources.of(1, 4 << 20));
        assertThat(board.hasFinding()).as(text).isFalse();
        return board;
    }

    private static List<Question> openIn(String text) {
        Board board = decide(text);
        return board.open().stream().filter(board.questions()::isRequired).toList();
    }

    @Test
    void aCounterThatOnlyANeighbourHoldsBackIsProvedWithThatNeighbour() {
        assertThat(openIn("configuration Shop { " + PaintShop.robots(14) + """
                  instance oven : Oven  instance cooler : Cooler  connect oven.sent -> cooler.put  connect cooler.gone -> oven.freed
                  invariant booked : oven.slots <= 3 }
                """)).isEmpty();
    }

    @Test
    void neitherTheOrderNorTheGroupingOfInstancesLeavesAnInvariantOpen() {
        for (long seed = 0; seed < 12; seed++) {
            Random random = new Random(seed);
            List<String> lines = new ArrayList<>(List.of("instance lock : Lock", PaintShop.robots(14)));
            List<String> guns = new ArrayList<>();
            for (int user = 1; user <= 4; user++) {
                boolean grouped = seed % 3 == 0 || (seed % 3 == 1 && random.nextBoolean());
                String wiring = grouped
                        ? "instance u# : User(TIME)  invariant own# : u#.gun.working implies lock.held[#]"
                        : "instance u# : Steps(TIME)|instance gun# : Gun(TIME)|connect u#.go -> gun#.go  connect gun#.parked -> u#.parked"
                                + "|invariant own# : gun#.working implies lock.held[#]";
                wiring += "|connect u#.asks -> lock.asks[#]  connect lock.grants[#] -> u#.granted";
                lines.addAll(List.of(wiring.replace("#", "" + user)
                        .replace("TIME", "" + (900 + 137 * user))
                        .split("\\|", -1)));
                guns.add((grouped ? "u%d.gun.working" : "gun%d.working").formatted(user));
            }
            Collections.shuffle(guns, random);
            lines.add("invariant one : " + String.join(" + ", guns) + " <= 1");
            lines.add("invariant taken : (" + String.join(" or ", guns) + ") implies not lock.free");
            Collections.shuffle(lines, random);
            String text = "configuration Shop { " + String.join("\n", lines) + " }";

            assertThat(openIn(text)).as(text).isEmpty();
        }
    }

    @Test
    @KnownIssue(because = "which station keeps the invariant depends on the past", failsWith = "what stays open")
    void anInvariantThatAnyOfManyStationsKeepsIsProved() {
        assertThat(openIn("""
                module Washer { input condition asks[1..14]  output event done = finish  place ready = 1, running
                  transition start : ready -> running when any k in 1..14 : asks[k]  transition finish : running[4000, 4600] -> ready }
                module Vat(time) { input event washed  output condition asks = open  place shut = 1, filling, open
                  transition fill : shut[time, 2 * time] -> filling  transition ask : filling[time, time + 500] -> open
                  transition close : open -> shut on washed }
                configuration Shop { instance washer : Washer  instance vat[k in 1..14] : Vat(900 + 137 * k)
                  for k in 1..14 { connect vat[k].asks -> washer.asks[k]  connect washer.done -> vat[k].washed }
                  invariant contained : washer.running implies any k in 1..14 : vat[k].open }
                """)).as("what stays open").isEmpty();
    }

    @Test
    void aTriggerThatHasComeInOneModeIsNotSoughtInTheOthers() {
        Board board = decide("""
                constant ON = 1
                mode Shift = Day, Night(ON = 0)
                module Horn { place quiet = ON, loud, broken = 1 - ON  transition sound : quiet[50, 60] -> loud
                  transition hush : loud[5, 9] -> quiet  property brief : sound leads to hush within 9 }
                configuration Shop[Shift] { instance horn : Horn  instance robot : Robot(700) }
                switch shift : Day <-> Night
                deny vacuous_property
                """);

        assertThat(board.isDecided()).isTrue();
        assertThat(board.open())
                .filteredOn(Question.NeverTriggered.class::isInstance)
                .hasSize(1);
    }
}
