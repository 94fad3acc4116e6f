package org.reachline.testing;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.testing.DenseModels.Sample;

/**
 * Seeded, small models in which a scan polls, starts and resets up to seven timers that last several scans. Most scans have an exact period.
 * Each model has its own share of oddities, such as deadlines, several tokens, a second scan and switches.
 */
public final class PolledTimers {
    private static final int STATE_LIMIT = 1_200;

    private final Dice dice;
    private final int timers;
    private final int delay;
    private final double oddness;

    private PolledTimers(Dice dice, int timers) {
        this.dice = dice;
        this.timers = timers;
        delay = dice.between(1, 4);
        oddness = dice.of(List.of(0.05, 0.15, 0.3, 0.5));
    }

    /** Returns a task with claims. Half of its formulas are counted, since a verdict shows few of the states that a pass has found. */
    public static Sample sample(long seed) {
        Dice dice = new Dice(seed);
        int timers = dice.between(1, 7);
        while (true) {
            String text = new PolledTimers(dice, timers).write();
            ParsedModel parsed = ModelReader.parse(Models.sources(text));
            List<Claim> claims = List.copyOf(Lists.transform(
                    parsed.properties(),
                    property -> property.claim() instanceof Claim.Holds holds && dice.chance(0.5)
                            ? new Claim.Count(holds.formula())
                            : property.claim()));
            Task task = new Task(parsed.model(), List.of(0), true, claims);
            Optional<Outcome> expected = PlainExplorer.tryExplore(task, STATE_LIMIT);
            if (expected.isPresent()) {
                return new Sample(text, task, expected.orElseThrow());
            }
        }
    }

    private String write() {
        return scan()
                + forEachTimer(this::timer)
                + line()
                + switches()
                + properties()
                + "firing %s  timing %s%n"
                        .formatted(mostly("single", "concurrent"), mostly("windows", "windows", "earliest"));
    }

    private String scan() {
        String sample = "transition sample : waiting[%d, %s] -> "
                .formatted(delay, mostly(dice.of("cycle", "inf"), "cycle + 1"))
                .replace("cycle", "" + delay);
        String loop = dice.chance(0.3)
                ? "output event solve = sample  %s waiting %s".formatted(sample, mostly("", "when not held"))
                : "output event solve = %s  %s solving %s  transition run : solving%s -> waiting"
                        .formatted(
                                dice.of("run", "run", "sample", "sample or run"),
                                sample,
                                mostly("", "when not held"),
                                mostly(dice.of("", "[1, 1]"), "[0, 1]", "[2, 2]", "[0, 0]"));
        return """
                module Scan { input condition held  input event wake  output condition busy = solving
                  place waiting = %s, solving, halted
                  %s
                  %s }
                """.formatted(
                        mostly("1", "1", "2"),
                        loop,
                        mostly(
                                "",
                                "transition halt : waiting -> halted when held  transition go : halted[2, 7] -> waiting",
                                "transition halt : solving -> halted when held  transition go : halted -> waiting on wake",
                                "transition sync : waiting -> waiting on wake",
                                "transition sync : waiting[1, 2] -> solving on wake",
                                "anytime transition hurry : waiting[1, 1] -> solving when held",
                                "transition rival : waiting[%d, %d] -> halted when held".formatted(delay, delay + 1)));
    }

    private String timer(int index) {
        return """
                module Timer%d { input event solve, start  input condition other, busy
                  output event fired = elapse  output condition over = done
                  place %s, spare
                  %s
                  %s
                  %s }
                """.formatted(
                index,
                mostly("running = 1, done", "running = 2, done", "running, done = 1", "running = 1, done = 1"),
                transition("elapse", mostly("running%s -> done", "running%s -> done", "2 * running%s -> 2 * done")),
                dice.chance(timers > 3 ? 0.1 : 0.7)
                        ? transition("again", "done%s -> running")
                        : mostly("", "transition again : done -> running on start"),
                mostly(
                        "",
                        transition("kick", "running%s -> running"),
                        transition("look", "running%s -> spare"),
                        transition("both", "running%s + done" + window() + " -> running + spare"),
                        transition("back", "spare%s -> running") + "  " + transition("aside", "running%s -> spare"),
                        "transition reset : running -> running on start",
                        "transition tick : -> on solve"));
    }

    private String transition(String name, String arcs) {
        String trigger = mostly("on solve", "", "", "", "on start", "on solve or start", "on solve and start");
        return "%s transition %s : %s %s %s"
                .formatted(
                        trigger.isEmpty() && dice.chance(0.3) ? "anytime" : "",
                        name,
                        arcs.formatted(window()),
                        mostly("", "when other", "when not other", "when busy", "when not busy"),
                        trigger);
    }

    private String window() {
        int low = dice.chance(0.15) ? dice.between(0, delay) : dice.between(2 * delay, 10 * delay + 6);
        return dice.chance(0.6)
                ? "[%d, inf]".formatted(low)
                : "[%d, %d]".formatted(low, low + dice.of(List.of(0, 1, delay, 3 * delay)));
    }

    private String line() {
        boolean twoScans = dice.chance(oddness / 2);
        return """
                module Task { output event solve = run  place waiting = 1  transition run : waiting[%d, %1$d] -> waiting }
                configuration A { instance scan : Scan  %s
                  connect %s.over -> scan.held  connect %s.fired -> scan.wake
                %s  invariant calm : not (%s and %s) }
                """.formatted(
                        dice.between(1, 3 * delay),
                        twoScans ? "instance task : Task" : "",
                        anyTimer(),
                        anyTimer(),
                        forEachTimer(index -> wiring(index, twoScans && dice.chance(0.4) ? "task" : "scan")),
                        atom(),
                        atom());
    }

    /** Events pass only to later timers, so that they form no cycle. */
    private String wiring(int index, String scan) {
        return "  instance t%d : Timer%1$d  connect %s.solve -> t%1$d.solve  connect scan.busy -> t%1$d.busy  connect %s.over -> t%1$d.other  %s%n"
                .formatted(
                        index,
                        scan,
                        anyTimer(),
                        index == 0
                                ? ""
                                : "connect t%d.fired -> t%d.start".formatted(dice.between(0, index - 1), index));
    }

    private String switches() {
        return dice.chance(0.7)
                ? ""
                : "configuration B extends A { %s }  initial A%n%s%s"
                        .formatted(
                                dice.chance(0.3) ? "disconnect scan.busy -> t0.busy" : "",
                                modeSwitch("there : A -> B"),
                                dice.chance(0.7) ? modeSwitch("back : " + dice.of("B -> A", "B -> A", "A -> A")) : "");
    }

    private String modeSwitch(String sides) {
        return "%s switch %s when %s %s%n"
                .formatted(
                        dice.chance(0.4) ? "urgent" : "",
                        sides,
                        dice.of(anyTimer() + ".done", atom() + " and " + atom()),
                        dice.of(
                                "keep all",
                                "keep all",
                                "",
                                "keep scan",
                                "keep " + anyTimer(),
                                "keep scan, " + anyTimer()));
    }

    private String properties() {
        return IntStream.range(0, 4)
                        .mapToObj(index -> "property p%d : %s%n".formatted(index, property()))
                        .collect(Collectors.joining())
                + mostly("", "fair %s.elapse%n".formatted(anyTimer()), "rare %s.elapse%n".formatted(anyTimer()));
    }

    private String property() {
        String trigger = dice.of(atom(), anyTimer() + ".running", anyTimer() + ".elapse", "scan.sample");
        String response = dice.of(atom(), anyTimer() + ".done", anyTimer() + ".elapse");
        return dice.of(
                formula(2),
                formula(3),
                "AG (%s implies %s)".formatted(atom(), formula(1)),
                "%s leads to %s within %d".formatted(trigger, response, dice.between(1, 12 * delay)),
                "%s.elapse leads to %s after %d".formatted(anyTimer(), response, dice.between(0, 6 * delay)),
                dice.of(
                        "live %s.elapse".formatted(anyTimer()),
                        "%s leads to %s unless %s".formatted(trigger, response, atom())));
    }

    private String formula(int depth) {
        if (depth == 0) {
            return atom();
        }
        String first = formula(dice.between(0, depth - 1));
        String second = formula(depth - 1);
        return dice.of(
                "%s (%s)".formatted(dice.of("EX", "AX", "EF", "AF", "AF", "EG", "AG"), second),
                "%s[(%s) U (%s)]".formatted(dice.of("E", "A"), first, second),
                "(%s) %s %s (%s)".formatted(first, dice.of("and", "or"), dice.of("EX", "not EX", "AF"), second));
    }

    private String atom() {
        return dice.of("", "", "not ")
                + (dice.chance(0.2)
                        ? "scan." + dice.of("waiting", "solving")
                        : anyTimer() + dice.of(".running", ".done", ".done", ".spare"));
    }

    private String anyTimer() {
        return "t" + dice.between(0, timers - 1);
    }

    private String forEachTimer(IntFunction<String> text) {
        return IntStream.range(0, timers).mapToObj(text).collect(Collectors.joining());
    }

    private String mostly(String usual, String... odd) {
        return dice.chance(oddness) ? dice.of(odd) : usual;
    }
}
