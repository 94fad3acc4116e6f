package org.reachline.model.language.text;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.reachline.model.Instance;
import org.reachline.model.language.syntax.Declaration;

/** Tells from a valid model's text what a module demands of each of its instances, whether or not it has any. */
public final class ModuleDemands {
    private final Namespace<MemberBlock> modules = new Namespace<>("module");

    /** For each module, those that have an instance of it. */
    private final SetMultimap<String, String> users = HashMultimap.create();

    private final Set<String> demanding;
    private final Supplier<HashCode> namelessDigest = Suppliers.memoize(() -> ModuleGraph.digest(modules));

    /**
     * One invariant, property or required event of a module, or of an instance inside it.
     *
     * @param name with the path of its instance, such as {@code press.safe}
     * @param meaning is equal if, bounds aside, the same is said of the same names, and the outputs among them are defined alike
     */
    public record Demand(Kind kind, String name, HashCode meaning, WrittenBounds bounds) {
        /** The declaration that makes it. */
        public enum Kind {
            INVARIANT,
            PROPERTY,
            REQUIRED_EVENT
        }
    }

    ModuleDemands(Iterable<Declaration.ModuleType> declared, Constants constants) {
        for (Declaration.ModuleType module : declared) {
            MemberBlock block =
                    new MemberBlock(module.name(), ControllerOutline.of(module).members(), constants);
            modules.declare(block.name, block);
            block.instances.values().forEach(part -> users.put(part.module().text(), block.name.text()));
        }
        demanding = withUsers(modules.values().stream()
                .filter(ModuleSite::demandsAnything)
                .map(block -> block.name.text())
                .toList());
    }

    /**
     * Returns a module's own demands and those of all instances inside it, or none if there is no such module. Throws {@link
     * org.reachline.model.language.diagnostic.ModelException} if they are past the limits of a model, since nothing else has
     * limited the size of a module that no configuration uses.
     *
     * @param edited of any other module, only the instances of these are entered, since the rest are compared on their own
     * @param withLiveSteps whether the meaning of a {@code live} has the transitions of its instance
     * @param timeScale what one unit of time counts in the bounds
     */
    public List<Demand> of(String module, Set<String> edited, boolean withLiveSteps, long timeScale) {
        List<Demand> demands = new ArrayList<>();
        modules.find(module)
                .ifPresent(block -> Traverser.<ModuleSite>forTree(
                                site -> site.children(inner -> demanding.contains(inner)
                                        && (edited.contains(module)
                                                || edited.contains(inner)
                                                || !site.module().equals(module))))
                        .depthFirstPreOrder(new ModuleSite(modules, block, timeScale))
                        .forEach(site -> demands.addAll(site.demands(withLiveSteps))));
        return demands;
    }

    /** Returns what has become of an old model's module: itself, or else the same module in another size, a new one if there is one. */
    public String successorOf(String module, ModuleDemands old) {
        return has(module)
                ? module
                : modules.names().stream()
                        .filter(name -> Instance.withoutSizes(name).equals(Instance.withoutSizes(module)))
                        .min(Comparator.comparing(old::has))
                        .orElse(module);
    }

    public Set<String> names() {
        return modules.names();
    }

    public boolean has(String module) {
        return modules.names().contains(module);
    }

    /** Returns the modules of a module's own instances, by the names of those. */
    public Map<String, String> parts(String module) {
        Map<String, String> parts = new LinkedHashMap<>();
        modules.find(module)
                .ifPresent(block -> block.instances
                        .values()
                        .forEach(part ->
                                parts.put(part.name().text(), part.module().text())));
        return parts;
    }

    /** Returns a module's own {@code fair} and {@code rare} lines. */
    public List<String> assumptions(String module) {
        return modules.find(module).stream()
                .flatMap(block -> block.fairness.stream())
                .map(line -> line.text(""))
                .toList();
    }

    /** Returns some modules and all that contain one of them, at any depth. */
    public Set<String> withUsers(Collection<String> some) {
        return ImmutableSortedSet.copyOf(Traverser.<String>forGraph(users::get).breadthFirst(some));
    }

    /** Whether two models' modules differ only in names and order. */
    public boolean areRenamedIn(ModuleDemands other) {
        return namelessDigest.get().equals(other.namelessDigest.get());
    }
}
