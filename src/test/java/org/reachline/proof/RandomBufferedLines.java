package org.reachline.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/**
 * Writes seeded lines of machines between buffers: chains, rings and machines that compete for parts or for a crane. They have faults, rejects,
 * operators, a stop button, and switches that wait for the line to run out. Many jam, some only at one fill level or in one mode.
 */
final class RandomBufferedLines {
    private static final int OUTSIDE = -1;
    private static final int MOST_STATES = 6_000;

    private final Dice dice;
    private final StringBuilder modules = new StringBuilder();
    private final StringBuilder wiring = new StringBuilder();
    /** The names of the instances, and conditions that each holds once the line has run out. */
    private final List<String> stations = new ArrayList<>();

    private final List<String> idle = new ArrayList<>();

    private RandomBufferedLines(Dice dice) {
        this.dice = dice;
    }

    static String text(long seed) {
        Dice dice = new Dice(seed);
        while (true) {
            String text = new RandomBufferedLines(dice).line();
            if (RandomStationLines.isUsable(text, MOST_STATES)) {
                return text;
            }
        }
    }

    private String line() {
        int buffers = dice.between(1, 2);
        boolean ring = dice.chance(0.2);
        boolean crane = dice.chance(0.3);
        addButton();
        if (crane) {
            addCrane();
        }
        IntStream.range(0, buffers).forEach(index -> addBuffer(index, ring && index == 0));
        addMachine(0, ring ? buffers - 1 : OUTSIDE, 0, crane);
        for (int index = 1; index <= buffers; index++) {
            addMachine(index, index - 1, index < buffers ? index : ring ? 0 : OUTSIDE, crane);
        }
        if (dice.chance(0.25)) {
            addMachine(buffers + 1, dice.between(OUTSIDE, buffers - 1), dice.between(OUTSIDE, buffers - 1), crane);
        }
        return modules + "configuration Run {\n" + wiring + "}\ninitial Run\n" + modes()
                + "property makes : live m%1$d.m.give\nproperty flows : m0.m.give leads to m%1$d.m.give\n"
                        .formatted(buffers)
                + dice.of(List.of("", "", "", "", "", "timing earliest\n", "firing concurrent\n"));
    }

    private String maybe(double probability, String text) {
        return dice.chance(probability) ? text : "";
    }

    private void addStation(String name, String module, String whenIdle) {
        wiring.append("  instance %s : %s\n".formatted(name, module));
        stations.add(name);
        idle.add(whenIdle);
    }

    private void addButton() {
        modules.append("""
                module Button { output condition pressed = down  place up = 1, down
                  anytime transition press : up[1, inf] -> down  %s  %s }
                """.formatted(
                        maybe(0.2, "fair press"),
                        maybe(0.8, "anytime transition release : down -> up  " + maybe(0.7, "fair release"))));
        addStation("button", "Button", "button.down");
    }

    private void addCrane() {
        modules.append("""
                module Crane { input event take, back  output condition free = parked  place parked = 1, out
                  transition leave : parked -> out on take  transition park : out -> parked on back }
                """);
        addStation("crane", "Crane", "crane.parked");
    }

    private void addBuffer(int index, boolean stocked) {
        int capacity = dice.between(3, 4);
        int stock = stocked ? dice.between(1, capacity) : 0;
        int in = dice.of(List.of(1, 1, 1, 2));
        int out = dice.of(List.of(1, 1, 1, 2, 3));
        String further = dice.of(List.of(
                "",
                "",
                "",
                "anytime transition sample : stock[1, inf] -> room  " + maybe(0.5, "fair sample"),
                "anytime transition refill : room[1, inf] -> stock  " + maybe(0.5, "rare refill"),
                "transition spoil : stock[2, inf] -> room",
                "anytime transition hold : %d * stock[1, inf] -> held  rare hold  ".formatted(capacity)
                        + maybe(0.7, "anytime transition clear : held -> %d * room  fair clear".formatted(capacity))));
        modules.append("""
                module Buffer%d { input event put, take  place stock = %d, room = %d, held
                  output condition free = %s  output condition ready = stock >= %d
                  transition add : %6$d * room -> %6$d * stock on put  transition remove_one : %7$d * stock -> %7$d * room on take  %8$s }
                """.formatted(
                        index,
                        stock,
                        capacity - stock,
                        dice.of(List.of("room >= " + in, "not held and stock < " + (capacity - in + 1))),
                        out + (dice.chance(0.1) ? 1 : 0),
                        in,
                        out,
                        further));
        addStation("b" + index, "Buffer" + index, "b%d.stock < %d".formatted(index, dice.chance(0.7) ? out : 1));
    }

    /** It takes from one buffer and gives to another. It may have an equal machine beside it. */
    private void addMachine(int index, int from, int to, boolean hasCrane) {
        boolean lifts = hasCrane && dice.chance(0.7);
        List<String> needs = new ArrayList<>();
        if (from != OUTSIDE) {
            needs.add("ready");
        }
        if (dice.chance(from == OUTSIDE ? 0.9 : 0.1)) {
            needs.add("not stop");
        }
        if (lifts) {
            needs.add("crane");
        }
        if (to != OUTSIDE && dice.chance(0.4)) {
            needs.add("free");
        }
        String work = dice.of(List.of("[1, inf]", "[1, inf]", "[2, inf]", "[1, 2]"));
        modules.append("""
                module Work%1$d { input condition ready, free, stop, crane  output event took = start  output event gave = give
                  place idle = 1, busy, done, halted
                  %2$s transition start : idle -> busy %3$s
                  transition finish : busy%4$s -> done
                  transition give : done -> idle %5$s
                  %6$s
                  property works : live give  property delivers : busy leads to idle  property starts : idle leads to start }
                module Machine%1$d { input condition ready, free, stop, crane  output event took = m.took  output event gave = m.gave
                  instance m : Work%1$d  connect ready -> m.ready  connect free -> m.free  connect stop -> m.stop  connect crane -> m.crane }
                """.formatted(
                        index,
                        maybe(0.1, maybe(0.7, "fair start ") + "anytime"),
                        needs.isEmpty() ? "" : "when " + String.join(" and ", needs),
                        work,
                        to == OUTSIDE ? "" : "when free",
                        mishap(work)));
        wireMachine("m" + index, index, from, to, lifts);
        if (dice.chance(0.15)) {
            wireMachine("twin" + index, index, from, to, lifts);
        }
    }

    private void wireMachine(String name, int module, int from, int to, boolean lifts) {
        addStation(name, "Machine" + module, name + ".m.idle");
        wiring.append("  connect button.pressed -> %s.stop\n".formatted(name));
        if (from != OUTSIDE) {
            wiring.append(
                    "  connect b%2$d.ready -> %1$s.ready  connect %1$s.took -> b%2$d.take\n".formatted(name, from));
        }
        if (to != OUTSIDE) {
            wiring.append("  connect b%2$d.free -> %1$s.free  connect %1$s.gave -> b%2$d.put\n".formatted(name, to));
        }
        if (lifts) {
            wiring.append(
                    "  connect crane.free -> %1$s.crane  connect %1$s.took -> crane.take  connect %1$s.gave -> crane.back\n"
                            .formatted(name));
        }
    }

    private String mishap(String work) {
        String repair = maybe(
                0.85,
                "anytime transition repair : halted%s -> %s  %s"
                        .formatted(
                                maybe(0.5, "[1, inf]"), dice.of(List.of("idle", "done")), maybe(0.75, "fair repair")));
        return switch (dice.between(0, 9)) {
            case 0 -> "anytime transition fail : busy -> halted  " + maybe(0.8, "rare fail  ") + repair;
            case 1 -> "transition fail : busy%s -> halted  ".formatted(work) + maybe(0.8, "rare fail  ") + repair;
            case 2 ->
                "transition reject : busy%s -> idle  %s"
                        .formatted(
                                dice.chance(0.7) ? work : "[1, 1]", dice.of(List.of("rare reject", "fair finish", "")));
            case 3 ->
                "transition redo : busy%s -> busy  %s"
                        .formatted(
                                dice.chance(0.7) ? work : "[1, 1]", dice.of(List.of("rare redo", "fair finish", "")));
            case 4 -> "anytime transition undo : done[1, inf] -> busy  " + maybe(0.5, "rare undo");
            default -> "";
        };
    }

    private String modes() {
        StringBuilder text = new StringBuilder();
        if (dice.chance(0.7)) {
            text.append("""
                    configuration Off { instance lamp : Button }
                    %sswitch off : Run -> Off when %s
                    switch on_again : Off -> Run
                    property stops : AG EF in Off
                    """.formatted(maybe(0.1, "urgent "), runOut(0.85)));
        }
        if (dice.chance(0.5)) {
            String gone = dice.of(
                    stations.stream().filter(name -> !name.equals("button")).toList());
            text.append("""
                    configuration Short extends Run { remove %s }
                    %sswitch shorten : Run -> Short when %s keep all
                    %s
                    property shortens : AG EF in Short
                    """.formatted(
                    gone,
                    maybe(0.2, "urgent "),
                    runOut(0.5),
                    maybe(0.7, "switch extend : Short -> Run %s keep all".formatted(maybe(0.5, "when button.up")))));
        }
        return text.toString();
    }

    /** Returns a guard that waits for the stop button and for some of the other stations. */
    private String runOut(double share) {
        return String.join(
                " and ",
                IntStream.range(0, idle.size())
                        .filter(index -> index == 0 || dice.chance(share))
                        .mapToObj(idle::get)
                        .toList());
    }
}
