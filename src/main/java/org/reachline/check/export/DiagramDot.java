package org.reachline.check.export;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.reachline.model.Diagram;

/** Writes a diagram in Graphviz's format. Events are red and solid, and conditions blue and dashed. */
public final class DiagramDot {
    private DiagramDot() {}

    public static String of(Diagram diagram) {
        StringBuilder dot = new StringBuilder(
                        "digraph diagram {\n  // Drawn by reachline diagram\n  rankdir=LR;\n  labelloc=t;\n")
                .append("  label=" + label(List.of(diagram.title())) + ";\n")
                .append("  node [fontname=Helvetica];\n  edge [fontname=Helvetica, fontsize=10];\n");
        Map<String, Integer> numbers = new HashMap<>();
        for (Diagram.Node node : diagram.nodes()) {
            String shape = switch (node.shape()) {
                case INSTANCE -> "box, style=rounded";
                case PLACE -> "ellipse";
                case TRANSITION -> "box, style=filled, fillcolor=gray90";
                case PORT -> "cds";
            };
            dot.append("  %s [label=%s, shape=%s];\n".formatted(numbers.size(), label(node.lines()), shape));
            numbers.put(node.id(), numbers.size());
        }
        for (Diagram.Arrow arrow : diagram.arrows()) {
            String style = switch (arrow.flow()) {
                case TOKENS -> "";
                case EVENT -> ", color=firebrick, fontcolor=firebrick, arrowhead=vee";
                case CONDITION -> ", color=steelblue, fontcolor=steelblue, style=dashed, arrowhead=dot";
            };
            dot.append("  %s -> %s [label=%s%s];\n"
                    .formatted(
                            requireNonNull(numbers.get(arrow.from()), arrow.from()),
                            requireNonNull(numbers.get(arrow.to()), arrow.to()),
                            label(arrow.lines()),
                            style));
        }
        return dot.append("}\n").toString();
    }

    /** Graphviz limits the length of a quoted string, so each line is one. */
    private static String label(List<String> lines) {
        return lines.stream()
                .filter(line -> !line.isEmpty())
                .map(DotWriter::escape)
                .collect(Collectors.joining("\\n\" + \"", "\"", "\""));
    }
}
