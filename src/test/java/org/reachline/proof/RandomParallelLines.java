package org.reachline.proof;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/**
 * Writes seeded lines in which a robot serves two or three equal cells. In some, one cell or one of the robot's steps differs a little. Cells
 * may jam or go out of service, and the claims name all cells, or single ones.
 */
final class RandomParallelLines {
    private final Dice dice;
    private int cells;

    private RandomParallelLines(long seed) {
        dice = new Dice(seed);
    }

    static String text(long seed) {
        RandomParallelLines lines = new RandomParallelLines(seed);
        while (true) {
            String text = lines.line();
            if (RandomStationLines.isUsable(text)) {
                return text;
            }
        }
    }

    private String line() {
        cells = dice.between(2, 3);
        int odd = dice.chance(0.25) ? dice.between(1, cells) : 0;
        int claims = dice.between(0, 1);
        String shared = each(_ -> " property p%d : %s\n".formatted(dice.between(0, 1 << 30), claim("robot.idle")));
        StringBuilder text = new StringBuilder(cell() + robot());
        text.append(configuration("All", 0, odd, shared + " invariant some : not (%s)\n".formatted(state())));
        int firstOut = dice.chance(0.5) ? cells + 1 : dice.between(1, 2);
        String leaving = dice.of(List.of("c%d.m.idle", "c%d.m.idle and robot.idle", "c%d.m.done", "c%d.m.stuck"));
        String back = dice.of(List.of("robot.idle", "robot.away", ""));
        for (int out = firstOut; out <= cells; out++) {
            int gone = out;
            String kept = "keep robot" + each(cell -> cell == gone ? "" : ", c" + cell);
            text.append(configuration("Out" + out, out, odd, ""));
            text.append("switch off%d : All -> Out%d when %s %s\n".formatted(out, out, leaving.formatted(out), kept));
            if (!back.isEmpty()) {
                text.append("switch on%d : Out%d -> All when %s %s\n".formatted(out, out, back, kept));
            }
        }
        text.append("initial All\nproperty home : AG EF in All\n");
        text.append(claims > 0 ? "property top : %s\n".formatted(claim("in All")) : "");
        text.append(dice.chance(0.15) ? "rare c1.m.rest\n" : "");
        text.append(dice.chance(0.1) ? "firing concurrent\n" : "");
        return text.toString();
    }

    private String cell() {
        return """
                module Machine(d) {
                  input %sevent put
                  input event take
                  place idle = 1, busy, cooling, done, stuck
                  transition load : idle -> busy on put
                  transition work : busy%s -> cooling
                  transition rest : cooling%s -> %s
                  transition unload : done -> idle on take
                  %s
                  %s
                  output condition free = idle
                  output condition ready = done
                }
                module Lamp { place lit = 1 }
                module Cell(d) {
                  input event put, take
                  instance m : Machine(d)
                  %s
                  connect put -> m.put
                  connect take -> m.take
                  output condition free = m.free
                  output condition ready = m.ready
                  property works : live m.work
                  property served : m.%s leads to m.unload%s
                }
                """.formatted(
                        dice.chance(0.5) ? "required " : "",
                        window(" + %d + d".formatted(dice.between(0, 6))),
                        window(""),
                        dice.chance(0.85) ? "done" : "busy",
                        dice.of(List.of(
                                "",
                                "anytime transition jam : busy -> stuck",
                                "transition late : done%s -> stuck".formatted(window("")))),
                        dice.of(List.of(
                                "",
                                "anytime transition mend : stuck -> idle",
                                "transition mend : stuck%s -> done".formatted(window("")))),
                        dice.chance(0.6) ? "instance lamp : Lamp" : "",
                        dice.of(List.of("load", "done")),
                        dice.chance(0.7) ? " within " + dice.between(2, 20) : "");
    }

    private String robot() {
        String pick = dice.chance(0.3) ? window("") : "";
        String carry = window("");
        String fetch = dice.chance(0.3) ? window("") : "";
        String also = dice.of(List.of("", "", "", " or ready#", each(cell -> " and free" + cell)));
        int odd = dice.chance(0.15) ? dice.between(1, cells) : 0;
        return "module Robot {\n place idle = 1, away\n transition home : away%s -> idle\n".formatted(window(""))
                + each(cell -> """
                         input condition free#, ready#
                         output event put# = drop#
                         output event take# = fetch#
                         place to#
                         transition pick# : idle%s -> to# when free#%s
                         transition drop# : to#%s -> away
                         transition fetch# : idle%s -> away when ready#
                        """.formatted(pick, also, cell == odd ? window("") : carry, fetch)
                        .replace("#", "" + cell))
                + "}\n";
    }

    private String configuration(String name, int absent, int odd, String claims) {
        return "configuration %s {\n instance robot : Robot\n".formatted(name)
                + each(cell ->
                        cell == absent ? "" : """
                         instance c# : Cell(%d)
                         connect c#.free -> robot.free#
                         connect c#.ready -> robot.ready#
                         connect robot.put# -> c#.put
                         connect robot.take# -> c#.take
                        """.formatted(cell == odd ? 1 : 0).replace("#", "" + cell))
                + claims
                + "}\n";
    }

    private String claim(String other) {
        return switch (dice.between(0, 6)) {
            case 0 -> "AG EF (%s)".formatted(state());
            case 1 -> "AG (%s implies EF (%s))".formatted(state(), state());
            case 2 -> "AG EF (%s and %s)".formatted(other, state());
            case 3 -> "AG (%s implies E[not %s U %s])".formatted(place(1), place(2), place(1));
            case 4 -> "AG (%s implies AG not (%s))".formatted(state(), state());
            case 5 -> "EF (%s)".formatted(state());
            default -> "robot.away leads to %s within %d".formatted(state(), dice.between(1, 15));
        };
    }

    /** Names each cell alike, or two of them in their own ways. */
    private String state() {
        String place = place(0);
        String word = dice.of(List.of(" and ", " or "));
        return dice.chance(0.5)
                ? each(cell -> (cell > 1 ? word : "") + place.replace("c0", "c" + cell))
                : place(1) + word + place(cells);
    }

    private String place(int cell) {
        return "c%d.m.%s".formatted(cell, dice.of(List.of("idle", "busy", "cooling", "done", "stuck")));
    }

    private String window(String extra) {
        int earliest = dice.between(1, 3);
        return dice.chance(0.6)
                ? "[%d%s, inf]".formatted(earliest, extra)
                : "[%d%s, %d%s]".formatted(earliest, extra, earliest + 1, extra);
    }

    private String each(IntFunction<String> part) {
        return IntStream.rangeClosed(1, cells).mapToObj(part).collect(Collectors.joining());
    }
}
