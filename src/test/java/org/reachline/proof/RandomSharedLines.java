package org.reachline.proof;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/**
 * Writes seeded lines in which equal cells take parts from one deep buffer, and may give them back or share a lock. A bell rings in all cells,
 * which a slice mostly lacks, and their events may reach the buffer through a relay. Some {@code fair} and {@code rare} lines name one cell
 * only. Switches restart timers, take a cell out, or start the line afresh without one.
 */
final class RandomSharedLines {
    private static final int MOST_STATES = 4_000;

    private final Dice dice;
    private final int cells;
    private final boolean hasLock;
    private final boolean hasBell;
    private final boolean hasRelay;

    private RandomSharedLines(Dice dice) {
        this.dice = dice;
        cells = dice.chance(0.75) ? 2 : 3;
        hasLock = dice.chance(0.4);
        hasBell = dice.chance(0.4);
        hasRelay = dice.chance(0.3);
    }

    static String text(long seed) {
        Dice dice = new Dice(seed);
        while (true) {
            String text = new RandomSharedLines(dice).line();
            if (RandomStationLines.isUsable(text, MOST_STATES)) {
                return text;
            }
        }
    }

    private String line() {
        String work = window(" + d");
        String mishap = dice.of(List.of(
                "anytime transition fail : busy -> halted",
                "transition fail : busy%s -> halted".formatted(work),
                "transition fail : busy%s -> busy".formatted(work),
                "anytime transition fail : done[1, inf] -> busy"));
        return buffer()
                + cell(work, mishap)
                + """
                module Lock { input event take, back  output condition free = open  place open = 1, shut
                  transition lock : open -> shut on take  transition unlock : shut -> open on back }
                module Bell { output event rang = ring  place up = 1  %stransition ring : up[%d, inf] -> up }
                module Relay { input event got  output event passed = pass  place ready = 1
                  transition pass : ready -> ready on got }
                """.formatted(maybe(0.5, "anytime "), dice.between(1, 4))
                + modes()
                + lineAbout("rare", "fail")
                + lineAbout("fair", "mend")
                + (dice.chance(0.3) ? lineAbout("fair", dice.of(List.of("start", "finish", "give"))) : "")
                + """
                property refills : not store.stock leads to store.stock
                property empties : store.stock leads to store.hand_out
                property returns : store.away leads to store.get
                property stocked : AG EF store.stock
                """
                + dice.of(List.of("", "", "", "", "timing earliest\n", "firing concurrent\n"));
    }

    /** Each part is several tokens, so that a buffer with few levels counts as deep. */
    private String buffer() {
        int weight = dice.of(List.of(4, 4, 8));
        String back = dice.of(List.of("stock", "stock", "used"));
        return """
                module Store { input %1$sevent take, put  output condition ready = stock >= %2$d  place stock = %3$d, away, used
                  transition hand_out : %2$d * stock -> %2$d * away on take  transition get : %2$d * away -> %2$d * %4$s on put
                  %5$stransition refill : %6$d * used%7$s -> %6$d * stock  %8$s
                  property gives : live hand_out }
                """.formatted(
                        maybe(0.5, "required "),
                        weight,
                        weight * dice.between(2, 3),
                        back,
                        maybe(0.5, "anytime "),
                        weight * dice.between(1, 2),
                        window(""),
                        maybe(0.7, "fair refill"));
    }

    private String cell(String work, String mishap) {
        String mending = dice.of(List.of("anytime transition mend : halted", "transition mend : halted" + window("")));
        String ringing = dice.of(List.of(
                "transition hear : busy -> busy on bell",
                "transition hear : cooling -> busy on bell",
                "transition hear : cooling -> done on bell",
                "transition hear : halted -> cooling on bell",
                "transition hear : done -> idle on bell"));
        return """
                module Work(d) { input condition ready, free  input event bell  output event took = start  output event gave = give
                  output condition rests = idle  place idle = 1, busy, cooling, done, halted
                  %s transition start : idle%s -> busy when ready %s
                  transition finish : busy%s -> cooling  transition cool : cooling%s -> done
                  transition give : done%s -> idle
                  %s  %s -> %s  %s }
                module Door(d) { input event bell  place shut = 1, open  %s }
                module Cell(d) { input condition ready, free  input event bell  output event took = m.took  output event gave = m.gave
                  instance m : Work(d)  instance door : Door(d)
                  connect ready -> m.ready  connect free -> m.free  connect bell -> m.bell, door.bell
                  property works : live m.give  property delivers : m.start leads to m.give %s }
                """.formatted(
                maybe(0.2, "anytime"),
                maybe(0.4, "[%d%s, inf]".formatted(dice.between(1, 3), maybe(0.6, " + d"))),
                hasLock ? "and free" : "",
                work,
                maybe(0.7, window(maybe(0.3, " + d"))),
                maybe(0.3, window("")),
                mishap,
                mending,
                dice.of(List.of("idle", "done", "done", "busy")),
                hasBell ? ringing : "",
                maybe(0.3, "transition opens : shut -> open on bell  transition shuts : open[1 + d, inf] -> shut"),
                maybe(0.3, "within 30"));
    }

    private String modes() {
        StringBuilder text = new StringBuilder(configuration("All", 0, 0) + "initial All\n");
        if (dice.chance(0.4)) {
            text.append(configuration("Slow", 0, 1))
                    .append("switch slow : All -> Slow %s keep all restarting changed clocks\n"
                            .formatted(maybe(0.3, "when store.away")))
                    .append(maybe(0.7, "switch quick : Slow -> All keep all restarting changed clocks\n"));
        }
        if (dice.chance(0.5)) {
            String leaving = dice.of(List.of(
                    "when c#.m.idle keep all", "when c#.m.halted keep all", "when c#.m.idle and not store.away", ""));
            String back = dice.of(List.of("keep all", "when not store.away keep all", "when not store.stock"));
            boolean returns = dice.chance(0.6);
            text.append(each(
                    0,
                    cell -> configuration("Out#", cell, 0)
                            + "switch off# : All -> Out# %s\n".formatted(leaving)
                            + (returns ? "switch on# : Out# -> All %s\n".formatted(back) : "")));
            text.append("property leaves : AG EF in Out%d\n".formatted(dice.between(1, cells)));
            text.append("property served : AG (in Out%d implies EF store.away)\n".formatted(cells));
        }
        return text.toString();
    }

    private String configuration(String name, int absent, int slowness) {
        return "configuration %s { instance store : Store\n".formatted(name)
                + (hasLock ? "  instance lock : Lock\n" : "")
                + (hasBell ? "  instance bell : Bell\n" : "")
                + (hasRelay ? "  instance relay : Relay  connect relay.passed -> store.put\n" : "")
                + each(
                        absent,
                        _ ->
                                "  instance c# : Cell(%d)  connect store.ready -> c#.ready  connect c#.took -> store.take\n"
                                                .formatted(slowness)
                                        + (hasRelay
                                                ? "  connect c#.gave -> relay.got\n"
                                                : "  connect c#.gave -> store.put\n")
                                        + (hasLock
                                                ? "  connect lock.free -> c#.free  connect c#.took -> lock.take  connect c#.gave -> lock.back\n"
                                                : "")
                                        + (hasBell ? "  connect bell.rang -> c#.bell\n" : ""))
                + "}\n";
    }

    /** Names a transition of each cell, of all but one, or of none. */
    private String lineAbout(String word, String transition) {
        int spared = dice.chance(0.6) ? 0 : dice.between(1, cells);
        return maybe(0.85, each(spared, _ -> "%s c#.m.%s\n".formatted(word, transition)));
    }

    /** Each {@code #} in a part stands for its cell's number. */
    private String each(int spared, IntFunction<String> part) {
        return IntStream.rangeClosed(1, cells)
                .filter(cell -> cell != spared)
                .mapToObj(cell -> part.apply(cell).replace("#", "" + cell))
                .collect(Collectors.joining());
    }

    private String window(String extra) {
        int earliest = dice.between(1, 2);
        return dice.chance(0.7)
                ? "[%d%s, inf]".formatted(earliest, extra)
                : "[%d%s, %d%s]".formatted(earliest, extra, earliest + 1, extra);
    }

    private String maybe(double probability, String text) {
        return dice.chance(probability) ? text : "";
    }
}
