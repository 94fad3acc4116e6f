package org.reachline.tools.translate;

import static org.reachline.tools.translate.PeerSyntax.PROMELA;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.Transition;

/**
 * Writes a model for Spin, which then stores exactly the model's states. An edge is one atomic sequence of a wait and a
 * step. A place is a byte, and an assertion fails before it overflows.
 */
public final class PromelaWriter {
    private static final int BYTE = 255;

    private final Configuration net;
    private final StepStatements steps;
    private final boolean windows;
    private final long[] stops;

    private PromelaWriter(Model model) {
        steps = new StepStatements(model, PROMELA);
        net = model.configurations().getFirst();
        windows = model.rules().timing() == Rules.Timing.WINDOWS;
        stops = net.clockStops();
    }

    /** Returns the program, or throws {@link IllegalArgumentException} with the feature that has no translation. */
    public static String write(Model model) {
        return new PromelaWriter(model).text();
    }

    private String text() {
        List<String> lines = new ArrayList<>();
        List<String> restart = new ArrayList<>();
        for (int place = 0; place < stops.length; place++) {
            int tokens = net.places().get(place).tokens();
            StepStatements.refuseUnless(tokens <= BYTE, "over 255 tokens in a place");
            lines.add("byte p%s=%s;".formatted(place, tokens));
            restart.add("p" + place + "=" + tokens);
            if (stops[place] > 0) {
                lines.add((stops[place] <= BYTE ? "byte c" : "int c") + place + ";");
                restart.add("c" + place + "=0");
            }
        }
        IntStream.range(0, net.transitions().size())
                .filter(index -> !net.transitions().get(index).spontaneous())
                .forEach(forced -> lines.add("bit f" + forced + ";"));
        List<String> options = net.transitions().stream()
                .filter(Transition::spontaneous)
                .map(this::step)
                .toList();
        if (timedPlaces().findAny().isEmpty()) {
            lines.add("active proctype net() { end: do\n%s\nod }".formatted(String.join("\n", options)));
        } else {
            // Spin would store the end of a wait that leads to no step. It goes to the initial state instead.
            lines.add("""
                    active proctype net() { do :: atomic { skip; moment: if
                    %s
                    :: d_step { %s }; goto moment
                    :: else -> d_step { %s }
                    fi; skip } od }""".formatted(String.join("\n", options), waitForStep(), String.join(";", restart)));
        }
        return String.join("\n", lines) + "\n";
    }

    private String step(Transition first) {
        List<String> statements = steps.react(Set.of(net.transitions().indexOf(first)), Set.of());
        statements.addAll(steps.fire(first));
        statements.addFirst(steps.feasible(first));
        return ":: d_step { " + String.join(";", statements) + " }";
    }

    /** If nothing is due, lets time pass up to the next moment with a step, or until all clocks have stopped. */
    private String waitForStep() {
        String running = PROMELA.any(timedPlaces().mapToObj(this::runs).toList());
        String due = PROMELA.any(net.transitions().stream()
                .filter(Transition::fallsDue)
                .map(this::due)
                .toList());
        // A transition without an interval cannot become feasible in a wait, and would have been due before it.
        String open = PROMELA.any(net.transitions().stream()
                .filter(one -> one.anytime()
                        || (one.spontaneous() && one.takes().stream().anyMatch(take -> stops[take.place()] > 0)))
                .map(steps::feasible)
                .toList());
        List<String> tick = timedPlaces()
                .mapToObj(place -> "c%1$s=c%1$s+(%2$s)".formatted(place, runs(place)))
                .toList();
        return "!%s && %s; do :: %s; if :: %s || !%s -> break :: else -> skip fi od; skip"
                .formatted(due, running, String.join(";", tick), open, running);
    }

    private String due(Transition transition) {
        List<String> ends = transition.takes().stream()
                .filter(take -> windows && take.hasDeadline())
                .map(take -> "c" + take.place() + "==" + take.latest())
                .toList();
        return steps.feasible(transition) + (ends.isEmpty() ? "" : "&&" + PROMELA.any(ends));
    }

    private String runs(int place) {
        return "p%1$s>0&&c%1$s<%2$s".formatted(place, stops[place]);
    }

    private IntStream timedPlaces() {
        return IntStream.range(0, stops.length).filter(place -> stops[place] > 0);
    }
}
