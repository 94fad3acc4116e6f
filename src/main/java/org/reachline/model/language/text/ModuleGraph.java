package org.reachline.model.language.text;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;
import org.reachline.model.canonical.LabelledGraph;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Expression;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;
import org.reachline.model.language.syntax.PropertyExpression;
import org.reachline.model.language.syntax.PropertyExpression.Operator;
import org.reachline.model.language.syntax.Reference;

/**
 * One module's part of a graph of the text of all modules. Each use of a name is an edge to its declaration, so the graph shows
 * neither names nor order.
 */
final class ModuleGraph {
    private final Namespace<MemberBlock> modules;
    private final LabelledGraph graph;

    /** The vertices of modules and members. */
    private final IdentityHashMap<Object, Integer> declared;

    private final MemberBlock block;

    private ModuleGraph(
            Namespace<MemberBlock> modules,
            LabelledGraph graph,
            IdentityHashMap<Object, Integer> declared,
            MemberBlock block) {
        this.modules = modules;
        this.graph = graph;
        this.declared = declared;
        this.block = block;
    }

    /** Takes the modules of a valid model. */
    static HashCode digest(Namespace<MemberBlock> modules) {
        LabelledGraph graph = new LabelledGraph();
        IdentityHashMap<Object, Integer> declared = new IdentityHashMap<>();
        modules.values().forEach(block -> new ModuleGraph(modules, graph, declared, block).addMembers());
        return graph.canonicalDigest();
    }

    private void addMembers() {
        block.parameters.values().forEach(parameter -> member(parameter, "parameter"));
        block.inputs.values().forEach(input -> member(input, "input " + input.signal() + input.required()));
        block.places.values().forEach(place -> addNumber(member(place, "place"), "tokens", place.tokens()));
        block.outputs.values().forEach(this::addOutput);
        block.transitions.values().forEach(this::addTransition);
        block.instances.values().forEach(this::addInstance);
        block.invariants.values().forEach(rule -> addFormula(member(rule, "invariant"), rule.formula()));
        block.properties.values().forEach(property -> addProperty(property.declared()));
        block.fairness.forEach(line -> use(member(line, line.rare() ? "rare" : "fair"), local(line.transition())));
        block.mayNeverFire.forEach(name -> use(member(name, "may never fire"), block.transitions.get(name)));
        for (Member.Connection connection : block.connections.values()) {
            int vertex = member(connection, "connect");
            use(vertex, signal(connection.source()));
            use(part(vertex, "target"), local(connection.target()));
        }
    }

    private void addOutput(Member.Output output) {
        int vertex = member(output, "output " + output.signal());
        switch (output) {
            case Member.EventOutput event -> event.sources().forEach(source -> use(vertex, signal(source)));
            case Member.ConditionOutput condition -> addCondition(vertex, condition.value());
        }
    }

    private void addTransition(Member.Transition transition) {
        int vertex = member(transition, "transition " + transition.anytime() + transition.needsAllTriggers());
        transition.takes().forEach(arc -> addArc(part(vertex, "take"), arc));
        transition.puts().forEach(arc -> addArc(part(vertex, "put"), arc));
        addCondition(vertex, transition.guard());
        transition.triggers().forEach(name -> use(vertex, block.locals.get(name)));
    }

    private void addArc(int vertex, Member.Arc arc) {
        use(vertex, block.places.get(arc.place()));
        addNumber(vertex, "weight", arc.weight());
        addNumber(vertex, "earliest", arc.earliest());
        addNumber(vertex, "latest", arc.latest());
    }

    private void addInstance(Member.Instance instance) {
        int vertex = member(instance, "instance");
        MemberBlock module = modules.get(instance.module());
        use(vertex, module);
        for (int index = 0; index < instance.arguments().size(); index++) {
            int argument = part(vertex, "argument");
            use(argument, module.parameters.values().get(index));
            addNumber(argument, "value", instance.arguments().get(index));
        }
    }

    private void addCondition(int parent, Member.Condition condition) {
        switch (condition) {
            case Member.Test test -> {
                int vertex = part(parent, "test " + test.positive());
                use(vertex, signal(test.subject()));
                addNumber(vertex, "threshold", test.threshold());
            }
            case Member.Junction junction -> {
                int vertex = part(parent, junction.needsAll() ? "and" : "or");
                junction.parts().forEach(inner -> addCondition(vertex, inner));
            }
        }
    }

    private void addProperty(Declaration.Property property) {
        int vertex = member(property, "property");
        addFormula(vertex, property.formula());
        if (property.response() != null) {
            addFormula(part(vertex, "response"), property.response());
        }
        addNumber(vertex, "after", property.least());
        addNumber(vertex, "within", property.limit());
    }

    private void addFormula(int parent, PropertyExpression formula) {
        switch (formula) {
            case PropertyExpression.Atom(Expression test) -> addFormula(parent, test);
            case PropertyExpression.Bracketed(PropertyExpression name) -> addFormula(part(parent, "state"), name);
            case PropertyExpression.Deadlock _ -> part(parent, "deadlock");
            case PropertyExpression.Live(Reference path) -> use(part(parent, "live"), local(path));
            case PropertyExpression.In _ -> throw new IllegalStateException("a valid module has no 'in'");
            case PropertyExpression.Applied(Operator operator, List<PropertyExpression> parts) -> {
                int vertex = part(parent, operator.name());
                boolean commutes = operator == Operator.AND || operator == Operator.OR;
                for (int index = 0; index < parts.size(); index++) {
                    addFormula(commutes ? vertex : part(vertex, "operand " + index), parts.get(index));
                }
            }
        }
    }

    private void addFormula(int parent, Expression formula) {
        switch (formula) {
            case Expression.Not(Expression operand) -> addFormula(part(parent, "not"), operand);
            case Expression.And(List<Expression> parts) -> addFormulas(part(parent, "and"), parts);
            case Expression.Or(List<Expression> parts, boolean _) -> addFormulas(part(parent, "or"), parts);
            case Expression.Marked(Reference path) -> addLonePath(part(parent, "path"), ownerOf(path), path.last());
            case Expression.Comparison(List<Operand> left, Formula.Relation relation, List<Operand> right) -> {
                int vertex = part(parent, relation.name());
                boolean commutes = relation == Formula.Relation.EQUAL || relation == Formula.Relation.UNEQUAL;
                addSum(part(vertex, "side"), left);
                addSum(part(vertex, commutes ? "side" : "right side"), right);
            }
        }
    }

    private void addFormulas(int vertex, List<Expression> formulas) {
        formulas.forEach(formula -> addFormula(vertex, formula));
    }

    /** A transition and a condition may share a name. Which is meant depends on the formula, so both get an edge. */
    private void addLonePath(int vertex, MemberBlock owner, Name name) {
        boolean isLocal = owner.places.has(name) || owner.transitions.has(name);
        use(vertex, isLocal ? owner.locals.get(name) : owner.outputs.get(name));
        if (owner.transitions.has(name) && owner.hasConditionOutput(name)) {
            use(vertex, owner.outputs.get(name));
        }
    }

    private void addSum(int vertex, List<Operand> terms) {
        for (Operand term : terms) {
            if (term instanceof Reference path && ownerOf(path).places.has(path.last())) {
                use(vertex, local(path));
            } else {
                addNumber(vertex, "term", term);
            }
        }
    }

    private void addNumber(int parent, String role, @Nullable Operand number) {
        switch (number) {
            case null -> {}
            case Arithmetic(Operand first, List<Arithmetic.Operation> rest) -> {
                int vertex = part(parent, role);
                addNumber(vertex, "first", first);
                for (int index = 0; index < rest.size(); index++) {
                    addNumber(
                            vertex,
                            rest.get(index).operator().name() + index,
                            rest.get(index).operand());
                }
            }
            case Reference name when block.parameters.has(name.first()) -> use(part(parent, role), local(name));
            default -> part(parent, role + " " + block.value(number, List.of(), block.constants));
        }
    }

    /** Returns what a guard, an output or a connection reads by a name. */
    private Member signal(Reference name) {
        return name.isLocal() ? local(name) : ownerOf(name).outputs.get(name.last());
    }

    private Member local(Reference path) {
        return ownerOf(path).locals.get(path.last());
    }

    private MemberBlock ownerOf(Reference path) {
        MemberBlock owner = block;
        for (Name instance : path.parts().subList(0, path.parts().size() - 1)) {
            owner = modules.get(owner.instances.get(instance).module());
        }
        return owner;
    }

    private int member(Object member, String role) {
        graph.addEdge(vertexOf(block), vertexOf(member), label(role));
        return vertexOf(member);
    }

    private int part(int parent, String role) {
        int vertex = graph.addVertex(label(role));
        graph.addEdge(parent, vertex, label("part"));
        return vertex;
    }

    private void use(int user, Object declaration) {
        graph.addEdge(user, vertexOf(declaration), label("use"));
    }

    private int vertexOf(Object declaration) {
        return declared.computeIfAbsent(declaration, _ -> graph.addVertex(label("declaration")));
    }

    private static long label(String role) {
        return Hashing.murmur3_128().hashUnencodedChars(role).asLong();
    }
}
