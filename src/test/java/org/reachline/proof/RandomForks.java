package org.reachline.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.testing.Dice;

/**
 * Writes small lines in which a crane gives each part to one of two lanes, and a belt collects them. A desk may stop the feed, a cell may jam or scrap
 * its part, and switches may slow, restart, cut off or take out any station.
 */
final class RandomForks {
    static final String MODULES = """
            module Desk { output condition run = running  place running = 1, stopped
              anytime transition stop : running -> stopped  transition resume : stopped[2, 2] -> running }
            module Power { output condition run = mains  place mains = 1, stopped }
            module Feed(time) { input condition run  input event taken  output condition offers = done  place empty = 1, busy, done
              transition load : empty -> busy when run  transition finish : busy[time, time] -> done  transition give : done -> empty on taken }
            module Crane(time) { input condition offered, free[1..2]  output event took = pick[1] or pick[2]  place home = 1
              for k in 1..2 { output event sent[k] = drop[k]  place carrying[k]
                transition pick[k] : home -> carrying[k] when offered and free[k]  transition drop[k] : carrying[k][time, time + k - 1] -> home } }
            module Cell(least, most, flaw) { input event put  input condition next  output event sent = unload
              output condition free = empty  output condition offers = done  place empty = 1, busy, done, stuck
              transition load : empty -> busy on put  transition finish : busy[least, most] -> done  transition unload : done -> empty when next
              if flaw == 1 { anytime transition jam : busy -> stuck  anytime transition clear : stuck -> done }
              if flaw == 2 { transition scrap : busy[least, most] -> empty } }
            module Lamp { place dark = 1 }
            module Box(least, most, flaw) { input event put  input condition next  instance m : Cell(least, most, flaw)  instance lamp : Lamp
              connect put -> m.put  connect next -> m.next  output event sent = m.sent  output condition free = m.free  output condition offers = m.offers }
            module Belt(time) { input condition asks[1..2], next  input event put[1..2]  output event sent = hand  place free = 1, riding, done
              for k in 1..2 { output condition grant[k] = held[k]  place held[k]
                transition give[k] : free -> held[k] when asks[k]  transition catch[k] : held[k] -> riding on put[k] }
              transition arrive : riding[time, time] -> done  transition hand : done -> free when next }
            """;

    private static final int MOST_STATES = 4_000;

    private final Dice dice;

    /** Whether a mode lacks the second lane. */
    private final boolean takesOut;

    private final List<String> stations = new ArrayList<>(List.of("feed", "crane", "belt"));
    private final List<String> cells = new ArrayList<>();

    private RandomForks(Dice dice) {
        this.dice = dice;
        takesOut = dice.chance(0.2);
    }

    static String text(long seed) {
        return RandomStationLines.firstUsable(seed, MOST_STATES, dice -> new RandomForks(dice).line());
    }

    private String line() {
        String wiring = """
                instance desk : %s  instance feed : Feed(%s)  instance crane : Crane(%s)  instance belt : Belt(%s)
                if CUT != 3 { connect desk.run -> feed.run }  connect feed.offers -> crane.offered  connect crane.took -> feed.taken
                instance power : Power
                """.formatted(dice.of("Desk", "Power", "Power"), time(), time(), time())
                + lane(1)
                + secondLane()
                + end();
        String properties = IntStream.range(0, 4)
                .mapToObj(index -> "property p%d : %s\n".formatted(index, property()))
                .collect(Collectors.joining());
        boolean switches = dice.chance(0.65);
        return dice.of("", "", "", "firing concurrent\n", "timing earliest\n")
                + "constant D = 0  constant CUT = 0\n"
                + (switches
                        ? "mode Pace = A, B(%s)\n"
                                .formatted(dice.of("D = 2", "D = 3", "D = 1, CUT = 2", "CUT = 2", "CUT = 3"))
                        : "")
                + MODULES
                + "configuration Line%s {\n".formatted(switches ? "[Pace]" : "")
                + wiring
                + dice.of("%s}\n", "%s}\n", "}\n%s").formatted(properties)
                + (switches ? change("there : A -> B") + (dice.chance(0.6) ? change("back : B -> A") : "") : "");
    }

    private String time() {
        return dice.between(dice.chance(0.2) ? 0 : 1, 2) + (dice.chance(0.3) ? " + D" : "");
    }

    private String cell(String name) {
        stations.add(name);
        boolean boxed = dice.chance(0.3);
        cells.add(boxed ? name + ".m" : name);
        return "instance %s : %s(%s, %3$s + %d, %d)\n"
                .formatted(
                        name,
                        boxed ? "Box" : "Cell",
                        time(),
                        dice.between(0, 2),
                        dice.chance(0.15) ? dice.between(1, 2) : 0);
    }

    private String secondLane() {
        String lane = lane(2);
        cells.removeIf(name -> takesOut && name.contains("2"));
        stations.removeIf(name -> takesOut && name.contains("2"));
        return takesOut ? "if CUT != 2 {\n" + lane + "}\n" : lane;
    }

    private String lane(int index) {
        String first = "a" + index;
        String last = dice.chance(0.3) ? "b" + index : first;
        return cell(first)
                + (last.equals(first)
                        ? ""
                        : cell(last)
                                + "connect %s.sent -> %s.put  connect %2$s.free -> %1$s.next\n".formatted(first, last))
                + """
                if CUT != %1$d { connect %2$s.free -> crane.free[%1$d] }  connect crane.sent[%1$d] -> %2$s.put
                connect %3$s.offers -> belt.asks[%1$d]  connect belt.grant[%1$d] -> %3$s.next  connect %3$s.sent -> belt.put[%1$d]
                """.formatted(index, first, last);
    }

    private String end() {
        return dice.chance(0.6)
                ? "connect power.run -> belt.next\n"
                : cell("z") + "connect belt.sent -> z.put  connect z.free -> belt.next  connect power.run -> z.next\n";
    }

    private String property() {
        String step = dice.of("belt.hand", "belt.hand", "belt.arrive", dice.of(cells) + ".unload");
        String trigger = dice.of(step, step, step, "crane.took", "belt.free", dice.of(cells) + ".busy");
        String excuse =
                dice.of("", " unless desk.stopped", " unless desk.stopped or %s.stuck".formatted(dice.of(cells)));
        return "%s leads to %s%s%s"
                .formatted(
                        trigger, step, dice.chance(0.3) ? " within %d + D".formatted(dice.between(3, 14)) : "", excuse);
    }

    private String change(String heading) {
        String kept = stations.stream()
                .filter(_ -> dice.chance(0.8))
                .map(name -> ", " + name)
                .collect(Collectors.joining());
        return "%sswitch %s %s %s\n"
                .formatted(
                        dice.chance(0.1) ? "urgent " : "",
                        heading,
                        dice.of("", "when %s.done", "when %s.empty", "when %s.busy")
                                .formatted(dice.of(cells)),
                        dice.of(
                                "",
                                "keep all",
                                "keep all",
                                "keep all restarting changed clocks",
                                "keep desk, power" + kept));
    }
}
