package org.reachline.model.language.iec.network;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.reachline.model.language.iec.st.Cell;
import org.reachline.model.language.iec.st.DataType;
import org.reachline.model.language.iec.st.StOperators;
import org.reachline.model.language.iec.st.Variable;

/** Gives each variable of a type such as ANY_NUM the type of what it is wired to. */
final class GenericTypes {
    private GenericTypes() {}

    static void resolve(Block top, Map<Wiring.Pin, Wiring.Pin> connections) {
        List<Block> computing = top.subtree().filter(Block::hasAlgorithms).toList();
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Map.Entry<Wiring.Pin, Wiring.Pin> connection : connections.entrySet()) {
                Variable to = connection.getKey().variable();
                Variable from = connection.getValue().variable();
                changed |= give(to, from.type());
                changed |= give(from, to.type());
            }
            if (!changed) {
                for (Block block : computing) {
                    changed |= unify(block);
                }
            }
        }
    }

    /** The generic variables of a block that are still open take the widest type of the others. */
    private static boolean unify(Block block) {
        boolean compares = BuiltInTypes.functionOf(block.type)
                .filter(StOperators::isComparison)
                .isPresent();
        List<Variable> generic = (compares ? block.inputs : block.variables)
                .values().stream()
                        .filter(variable -> variable.declared().isGeneric())
                        .toList();
        DataType widest = generic.stream()
                .map(Variable::type)
                .filter(type -> !type.isGeneric())
                .max(Comparator.comparingInt(type -> type.isTracked() ? type.bits() : Integer.MAX_VALUE))
                .orElse(DataType.ANY_INT);
        boolean changed = false;
        for (Variable variable : generic) {
            changed |= give(variable, widest);
        }
        return changed;
    }

    /** Returns whether the variable was generic, and is no longer. */
    static boolean give(Variable variable, DataType type) {
        if (!variable.type().isGeneric() || type.isGeneric()) {
            return false;
        }
        for (Cell cell : variable.cells()) {
            cell.type = type;
            cell.initial = type.fit(cell.initial);
        }
        return true;
    }
}
