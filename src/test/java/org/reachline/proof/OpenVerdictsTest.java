package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.proof.PaintShop.booths;
import static org.reachline.proof.PaintShop.feeds;
import static org.reachline.proof.PaintShop.robots;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;
import org.reachline.walk.WalkDecider;

/**
 * Requirements that hold, and that a few stations show, but for which the proofs need all of them. The memory is so small that those searches end at
 * once. Each line has a twin that says the same in another way, and is decided in that memory.
 */
class OpenVerdictsTest {
    private static final String OPEN = "the requirements that stay open";
    private static final int BOOTHS = 12;
    private static final String ROW = "instance loader : Loader\n" + booths("loader", BOOTHS);
    private static final String LAST = "booth" + BOOTHS;

    private static void assertDecided(String twin, String line) {
        assertThat(openIn(twin)).as("what the twin leaves open").isEmpty();
        assertThat(openIn(line)).as(OPEN).isEmpty();
    }

    private static List<Question> openIn(String text) {
        return openIn(text, new Ladder());
    }

    private static List<Question> openIn(String text, Ladder ladder) {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(PaintShop.model(text)))));
        WalkDecider.FIRST.decide(board, Resources.of(1, 1 << 28));
        ladder.decide(board, Resources.of(1, 4 << 20));
        assertThat(board.hasFinding()).as("whether a requirement fails").isFalse();
        return board.open().stream().filter(board.questions()::isRequired).toList();
    }

    private static String each(int count, String between, IntFunction<String> part) {
        return IntStream.rangeClosed(1, count).mapToObj(part).collect(Collectors.joining(between));
    }

    @Test
    void anInvariantOverAllStationsIsProved() {
        String line = "configuration Shop { " + robots(14) + "invariant apart%s not (robot[k].out and robot[k].back) }";

        assertDecided(line.formatted("[k in 1..14] :"), line.formatted(" : all k in 1..14 :"));
    }

    @Test
    void aChangeoverThatWaitsForSeparateStationsLosesNothing() {
        String line = """
                constant SLOWER = 0
                mode Body = Van, Coupe(SLOWER = 400)
                configuration Shop[Body] { instance robot[k in 1..14] : Robot(5000 + 131 * k + SLOWER)  instance spare : Robot(700) }
                switch change : any Body -> any Body when all k in 1..14 : robot[k].home keep %s
                """;

        assertDecided(line.formatted("spare"), line.formatted("all"));
    }

    @Test
    void aChangeoverThatWaitsForARowToBeEmptyLosesNothing() {
        String line = "initial Red\nconfiguration Red { " + ROW + "instance unloader : Unloader\n"
                + feeds(LAST, "unloader")
                + "}\nconfiguration Blue extends Red { "
                + each(BOOTHS, "\n", booth -> "instance booth%d : Booth(%d)".formatted(booth, 650 + 191 * booth))
                + " }\nswitch change : Red <-> Blue when "
                + each(BOOTHS, " and ", booth -> "booth" + booth + ".seq.free") + " keep all\n";

        assertDecided(line + "allow keep_all_loses_nothing", line);
    }

    @Test
    void aRowWithOneBasicStationIsLive() {
        String line = """
                module Oven(time) { input condition waiting  input event fetched  output event fetch = enter  output condition painted = baked
                  place free = 1, hot, baked  transition enter : free -> hot when waiting
                  transition bake : hot[time, time + 450] -> baked  transition leave : baked -> free on fetched }
                configuration Shop {
                """ + ROW + "instance unloader : Unloader\n" + feeds(LAST, "unloader")
                + "property delivers : live unloader.put_down }";

        for (String basic : List.of("7", "567")) {
            String mixed = line.replaceAll("(booth[" + basic + "]) : Booth", "$1 : Oven");
            assertThat(openIn(mixed, LadderRuns.onCovers())).as(OPEN).isEmpty();
        }
    }

    @Test
    void theOrderOfTwoInstancesChangesNoVerdict() {
        String line = """
                module Crane { input condition waiting, room  output event fetch = grip  output event hung = hang  output condition away = high
                  place high = 1, low, rising  transition grip : high -> low when waiting and room
                  transition hang : low[700, 1100] -> rising  transition lift : rising[250, 600] -> high }
                module Rack { input event hung, emptied  output condition room = hooks  output condition loaded = full
                  place hooks = 4, bodies, full  transition add : hooks -> bodies on hung
                  transition close : 4 * bodies -> full  transition clear : full -> 4 * hooks on emptied }
                module Firing { input condition loaded, away, parked  input event emptied  output event go = heat  output condition fired = done
                  place cold = 1, hot, done  transition heat : cold -> hot when loaded and away
                  transition cool : hot -> done when parked  transition clear : done -> cold on emptied }
                module Kiln { input condition loaded, away  input event emptied  output condition fired = seq.fired
                  instance seq : Firing  instance burner : Tool(4800)
                  connect loaded -> seq.loaded  connect away -> seq.away  connect emptied -> seq.emptied
                  connect seq.go -> burner.go  connect burner.parked -> seq.parked }
                module Door { input condition fired  output event emptied = push  place shut = 1, open
                  transition raise : shut -> open when fired  transition push : open[1900, 2800] -> shut }
                configuration Shop {
                """ + ROW + "%s\n" + feeds(LAST, "crane") + """
                  instance rack : Rack  instance door : Door
                  connect rack.room -> crane.room  connect crane.hung -> rack.hung  connect rack.loaded -> kiln.loaded
                  connect crane.away -> kiln.away  connect kiln.fired -> door.fired  connect door.emptied -> rack.emptied, kiln.emptied
                  property moves_on : booth1.seq.dry leads to booth2.seq.enter }
                """;
        String byHand = line.replace("loader : Loader", "loader : Worker") + """
                module Worker { input event fetched  output condition painted = hung  place bare = 1, hung
                  anytime transition hang : bare -> hung  transition leave : hung -> bare on fetched }
                """;

        assertDecided(
                byHand.formatted("instance kiln : Kiln  instance crane : Crane"),
                byHand.formatted("instance crane : Crane  instance kiln : Kiln"));
    }

    @Test
    void aPassiveStoreKeepsNoWaitFromItsProof() {
        String line = """
                module Skids { input event lend, back  output condition some = stock  place stock = 4, lent
                  transition out : stock -> lent on lend  transition home : lent -> stock on back }
                module Polisher(time) { input condition waiting, some  output event fetch = enter  output event freed = leave
                  place idle = 1, rubbing, shiny  transition enter : idle -> rubbing when waiting and some
                  transition stop : rubbing[time, time + 900] -> shiny  transition leave : shiny -> idle }
                initial Matt
                configuration Matt {
                """ + ROW + feeds(LAST, "polisher") + """
                  instance skids : Skids  instance polisher : Polisher(1700)
                  connect skids.some -> polisher.some  connect polisher.fetch -> skids.lend  connect polisher.freed -> skids.back }
                configuration Gloss extends Matt { instance polisher : Polisher(2900) }
                property dries : booth1.seq.enter leads to booth1.seq.cure within 2000
                switch change : Matt <-> Gloss when polisher.idle keep\s""";

        assertDecided(line + "loader, skids, polisher, " + each(BOOTHS, ", ", booth -> "booth" + booth), line + "all");
    }

    @Test
    void aFeederThatSkipsItsTurnIsLive() {
        String line = """
                module Carousel { input condition room, clear  output event dropped = drop  %s }
                module Cradle { input event dropped, fetched  output condition room = bare  output condition painted = laden
                  place bare = 1, laden  transition fill : bare -> laden on dropped  transition leave : laden -> bare on fetched }
                configuration Shop { instance carousel : Carousel  instance cradle : Cradle
                """ + booths("cradle", BOOTHS) + feeds(LAST, "unloader") + """
                  instance unloader : Unloader
                  connect cradle.room -> carousel.room  connect unloader.clear -> carousel.clear  connect carousel.dropped -> cradle.dropped
                  property feeds : live carousel.drop }
                """;

        assertDecided(line.formatted("""
                place turning = 1, there  transition arrive : turning[1600, inf] -> there
                transition drop : there -> turning when room and clear"""), line.formatted("""
                place turning = 1  transition drop : turning[1600, inf] -> turning when room and clear
                transition skip : turning[1600, inf] -> turning when not (room and clear)"""));
    }

    @Test
    @KnownIssue(because = "the last user is served only since the others stay away long enough", failsWith = OPEN)
    void theLastUserOfAnArbiterWithPrioritiesIsLive() {
        String line = """
                module User(time) { input condition granted  output condition wants = asking or using  place away = 1, asking, using
                  transition ask : away[time, time + 90] -> asking  transition begin : asking -> using when granted
                  transition end : using[20, 30] -> away }
                module Arbiter { input condition wants[1..14]  place free = 1
                  for u in 1..14 { output condition granted[u] = held[u]  place held[u]
                    transition grant[u] : free -> held[u] when wants[u] %s
                    transition release[u] : held[u] -> free when not wants[u] } }
                configuration Shop { instance lock : Arbiter  instance user[u in 1..14] : User(9000 + 131 * u)
                  for u in 1..14 { connect user[u].wants -> lock.wants[u]  connect lock.granted[u] -> user[u].granted }
                  property served : live user[14].end }
                """;

        assertDecided(line.formatted(""), line.formatted("and (all v in 1..u - 1 : not wants[v])"));
    }

    /** Returns a shop in which parallel cabins pass their bodies to one lift, which has some further lines. */
    private static String merge(int cabins, String lift, String rest) {
        return """
                module Handover { input condition waiting, parked, clear  output event fetch = enter  output event passed = pass
                  place free = 1, wet, dry  transition enter : free -> wet when waiting
                  transition cure : wet[200, inf] -> dry when parked  transition pass : dry -> free when clear }
                module Cabin(time) { input condition waiting, clear  output event fetch = seq.fetch  output event passed = seq.passed
                  instance seq : Handover  instance gun : Tool(time)
                  connect waiting -> seq.waiting  connect clear -> seq.clear  connect seq.fetch -> gun.go  connect gun.parked -> seq.parked }
                module Lift { input event fed  output condition clear = down  place down = 1, rising
                  transition enter : down -> rising on fed
                """ + lift + " }\nconfiguration Shop { instance lift : Lift\n" + ROW
                + each(cabins, "", cabin -> """
                        instance cabin%1$d : Cabin(%2$d)  connect lift.clear -> cabin%1$d.clear  connect cabin%1$d.passed -> lift.fed
                        """.formatted(cabin, 21_000 + 397 * cabin) + feeds(LAST, "cabin" + cabin))
                + rest + " }";
    }

    @Test
    void aWaitThatBeginsAtAnyOfManyStationsIsBounded() {
        String lift = "transition lower : rising[600, 1200] -> down";
        String answer = " leads to lift.enter within 1900\n";

        assertDecided(
                merge(
                        12,
                        lift,
                        each(12, "", cabin -> "property lifted%1$d : cabin%1$d.seq.dry".formatted(cabin) + answer)),
                merge(
                        12,
                        lift,
                        "property lifted : " + each(12, " or ", cabin -> "cabin" + cabin + ".seq.dry") + answer));
    }

    @Test
    void aWaitAtAMergeIsBoundedByTheStationsBehindIt() {
        String lift = """
                input event fetched  output condition painted = up  place up
                transition arrive : rising[600, 1200] -> up  transition leave : up -> down on fetched""";
        String wait =
                "instance unloader : Unloader  property lifted : cabin1.seq.dry leads to lift.enter within 12000\n";
        String behind = "instance wax1 : Booth(700)  instance wax2 : Booth(750)\n" + feeds("lift", "wax1")
                + feeds("wax1", "wax2") + feeds("wax2", "unloader");

        assertDecided(merge(10, lift, wait + feeds("lift", "unloader")), merge(10, lift, wait + behind));
    }

    @Test
    void aTaktIsProvedIfEachStationHasItsStandInItsOwnModule() {
        String line = """
                module Stand { input event put, fetched  output condition bare = free  output condition painted = laden
                  place free = 1, laden  transition fill : free -> laden on put  transition leave : laden -> free on fetched }
                module Bath { input condition waiting, parked  output event fetch = enter  output event done = leave
                  place idle = 1, dipping, dripping  transition enter : idle -> dipping when waiting
                  transition lift : dipping -> dripping when parked  transition leave : dripping[4000, 4400] -> idle }
                module Dip { output event done = bath.done  instance bath : Bath  instance timer : Tool(300000)
                  connect bath.fetch -> timer.go  connect timer.parked -> bath.parked
                  %s }
                module Hoist { input condition bare[1..5]  place home = 1
                  for k in 1..5 { output event put[k] = lower[k]  place over[k]
                    transition travel[k] : home -> over[k] when bare[k]  transition lower[k] : over[k][7000 + 900 * k, 9000 + 900 * k] -> home } }
                module Chain { input event done  place moving = 1  transition hook : moving -> moving on done
                  property takt : hook leads to hook within 600000 }
                configuration Shop { instance dip[1..5] : Dip  instance hoist : Hoist  instance chain : Chain
                  for k in 1..5 { connect dip[k].done -> chain.done
                    %s } }
                """;

        assertDecided(
                line.formatted(
                        "input condition waiting  output event fetch = bath.fetch  connect waiting -> bath.waiting",
                        """
                        instance stand[k] : Stand  connect stand[k].bare -> hoist.bare[k]  connect hoist.put[k] -> stand[k].put
                        """ + feeds("stand[k]", "dip[k]")),
                line.formatted(
                        """
                        input event put  output condition bare = stand.bare  instance stand : Stand  connect put -> stand.put
                        """ + feeds("stand", "bath"),
                        "connect dip[k].bare -> hoist.bare[k]  connect hoist.put[k] -> dip[k].put"));
    }

    @Test
    @KnownIssue(because = "no limit on one station says where the skids of a closed loop are", failsWith = OPEN)
    void theTaktOfAClosedLoopOfSkidsIsBounded() {
        String line = """
                module Skids { input event fetched, back  output condition painted = stock  place stock = 9, away
                  transition lend : stock -> away on fetched  transition home : away -> stock on back }
                configuration Shop { instance skids : Skids  instance unloader : Unloader
                """ + booths("skids", BOOTHS) + feeds(LAST, "unloader") + """
                  connect unloader.fetch -> skids.back
                  property takt : unloader.enter leads to unloader.enter within 90000 %s }
                """;

        assertThat(openIn(line.formatted("unless skids.stock == 0")))
                .noneMatch(Question.PropertyHolds.class::isInstance);
        assertThat(openIn(line.formatted(""))).as(OPEN).noneMatch(Question.PropertyHolds.class::isInstance);
    }

    @Test
    @KnownIssue(because = "no rule counts the bodies that are left", failsWith = OPEN)
    void theTimeToRunEmptyIsBounded() {
        assertDecided(runningEmpty(1, " within 900000"), runningEmpty(BOOTHS, " within 900000"));
    }

    @Test
    @KnownIssue(because = "no rule counts the bodies that are left", failsWith = OPEN)
    void aLineRunsEmpty() {
        assertDecided(runningEmpty(1, ""), runningEmpty(BOOTHS, ""));
    }

    private static String runningEmpty(int booths, String limit) {
        return """
                module Order { input event fetched, back  output condition painted = due  place due = 20, away
                  transition begin : due -> away on fetched  transition finish : away -> on back }
                configuration Shop { instance order : Order  instance unloader : Unloader  connect unloader.fetch -> order.back
                """ + robots(1) + booths("order", booths) + feeds("booth" + booths, "unloader")
                + "property empties : order.away leads to order.away == 0" + limit + " }";
    }

    @Test
    @KnownIssue(because = "a limit on one stay lets the rare delay hit each body", failsWith = OPEN)
    void aWaitForSeveralBodiesMeetsARareDelayOnce() {
        String line = """
                module Rack { input event fetched  output condition painted = hung  place hung = 8, bare
                  transition leave : hung -> bare on fetched  transition refill : 8 * bare[1000, 1000] -> 8 * hung }
                module Oven { input condition waiting  output event fetch = enter  place free = 1, baking, clean = 9, soot
                  transition enter : free + clean -> baking + soot when waiting  transition leave : baking[2200, 3100] -> free
                  transition burn_off : 9 * soot[500000, 500000] -> 9 * clean }
                configuration Shop { instance rack : Rack  instance oven : Oven
                """ + booths("rack", BOOTHS) + feeds(LAST, "oven")
                + "property refilled : rack.refill leads to rack.refill within %d }";

        assertDecided(line.formatted(9_000_000), line.formatted(1_200_000));
    }
}
