package org.reachline.tools.generate.line;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.reachline.tools.generate.line.Argument.Delay;
import org.reachline.tools.generate.line.Argument.Window;

/** Puts one line together, and draws its durations. Its own modules get the line's name in front. Not thread-safe. */
public final class LineBuilder {
    private static final double USUAL_TOLERANCE = 0.15;

    private final String name;
    private final Random random;
    private final Map<String, String> modules = new LinkedHashMap<>();
    private final List<Equipment> instances = new ArrayList<>();
    private final List<PortConnection> connections = new ArrayList<>();
    private final List<String> invariants = new ArrayList<>();

    public LineBuilder(String name, Random random) {
        this.name = name;
        this.random = random;
    }

    /** Returns an empty builder that goes on with the next draws. */
    public LineBuilder again() {
        return new LineBuilder(name, random);
    }

    /** Defines all the modules of a resource. */
    public void defineFrom(String resource) {
        Modules.read(resource).forEach((module, text) -> modules.put(ownName(module), text));
    }

    public void define(String module, ModuleText text) {
        modules.put(ownName(module), text.text());
    }

    /** Returns an instance of a library module or of one of the line's own, without adding it. */
    public Equipment instance(String instance, String module, Argument... arguments) {
        return new Equipment(
                instance, Modules.LIBRARY.containsKey(module) ? module : ownName(module), List.of(arguments));
    }

    public void add(String instance, String module, Argument... arguments) {
        instances.add(instance(instance, module, arguments));
    }

    public void connect(String source, String... targets) {
        for (String target : targets) {
            connections.add(new PortConnection(source, target));
        }
    }

    public void require(String invariant, String formula) {
        invariants.add("invariant " + invariant + " : " + formula);
    }

    /** Draws a time within a quarter of the nominal one, so that a line's times share no factor. */
    public int duration(double nominal) {
        return Math.max(1, (int) Math.round(nominal * (0.75 + random.nextDouble() / 2)));
    }

    public Delay delay(double nominal) {
        return new Delay(duration(nominal));
    }

    public Window window(double nominal) {
        return window(nominal, USUAL_TOLERANCE);
    }

    /** Draws a window whose width is this share of its fastest time, and at least one tick. */
    public Window window(double nominal, double tolerance) {
        int fastest = duration(nominal);
        return new Window(fastest, fastest + Math.max(1, (int) Math.round(fastest * tolerance)));
    }

    public <T> List<T> shuffled(List<T> items) {
        return Draws.shuffled(items, random);
    }

    public Line build(Operation operation, String... settings) {
        return new Line(
                name,
                ImmutableMap.copyOf(modules),
                List.copyOf(instances),
                List.copyOf(connections),
                List.copyOf(invariants),
                operation,
                List.of(),
                List.of(settings));
    }

    private String ownName(String module) {
        return name + "_" + module;
    }
}
