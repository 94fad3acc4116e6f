package org.reachline.tools.generate.line;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One production line. Immutable.
 *
 * @param modules the line's own modules by name, each as the text that follows its name
 * @param invariants whole declarations
 * @param cycles chains of modes, each of which starts from the line's first configuration and returns to it
 * @param settings those that the line has when it is a model of its own
 */
public record Line(
        String name,
        Map<String, String> modules,
        List<Equipment> instances,
        List<PortConnection> connections,
        List<String> invariants,
        Operation operation,
        List<List<LineMode>> cycles,
        List<String> settings) {

    public Line withModules(Map<String, String> changed) {
        return new Line(name, changed, instances, connections, invariants, operation, cycles, settings);
    }

    public Line withInstance(Equipment changed) {
        List<Equipment> all = instances.stream()
                .map(instance -> instance.name().equals(changed.name()) ? changed : instance)
                .toList();
        return new Line(name, modules, all, connections, invariants, operation, cycles, settings);
    }

    public Line withConnections(List<PortConnection> changed) {
        return new Line(name, modules, instances, changed, invariants, operation, cycles, settings);
    }

    /** Adds a cycle of {@code count} modes, in each of which the wearing unit is slower than in the one before. */
    public Line withDegradedModes(int count) {
        Equipment wearing = instances.stream()
                .filter(instance -> instance.name().equals(operation.wearing()))
                .findFirst()
                .orElseThrow();
        String atRest = wearing.name() + "." + operation.restPlace();
        // "keep all" would leave out the wearing unit, whose arguments change, and so lose its tool or its counters.
        String kept = instances.stream().map(Equipment::name).collect(Collectors.joining(", "));
        return withCycle(IntStream.rangeClosed(1, count)
                .mapToObj(step -> new LineMode(
                        name + "Degraded" + step, wearing.slowed(step).text(), atRest, kept))
                .toList());
    }

    /** Adds a mode in which no material comes in. The line must have a source. */
    public Line withRunOutMode() {
        return withCycle(List.of(
                new LineMode(name + "RunOut", "remove " + operation.source().orElseThrow(), operation.handover())));
    }

    public Line withCycle(List<LineMode> cycle) {
        List<List<LineMode>> all = Stream.concat(cycles.stream(), Stream.of(cycle))
                .filter(modes -> !modes.isEmpty())
                .toList();
        return new Line(name, modules, instances, connections, invariants, operation, all, settings);
    }

    public List<String> configurationNames() {
        return Stream.concat(
                        Stream.of(name), cycles.stream().flatMap(List::stream).map(LineMode::name))
                .toList();
    }

    public boolean uses(String module) {
        return instances.stream().anyMatch(instance -> instance.module().equals(module));
    }
}
