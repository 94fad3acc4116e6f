package org.reachline.model.language.text;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;

/** Tells from a valid model's text what a module demands of each of its instances, whether or not it has any. */
public final class ModuleDemands {
    private final Map<String, List<Member>> modules;
    private final Constants constants;

    /**
     * One invariant or property of a module, or of an instance inside it.
     *
     * @param title such as {@code invariant press.safe}
     * @param meaning is equal if the same is said of the same names, whatever the title
     */
    public record Demand(String title, String meaning) {}

    ModuleDemands(Map<String, List<Member>> modules, Constants constants) {
        this.modules = modules;
        this.constants = constants;
    }

    /** Returns a module's own demands and those of all instances inside it, or none if there is no such module. */
    public List<Demand> of(String module) {
        List<Demand> demands = new ArrayList<>();
        collect(module, "", List.of(), demands, new LimitedTotal(Limit.ELEMENTS));
        return demands;
    }

    /** Nothing else has limited the size of a module that no configuration uses. */
    private void collect(String module, String path, List<String> arguments, List<Demand> demands, LimitedTotal size) {
        List<Member> members = modules.getOrDefault(module, List.of());
        Map<String, String> values = new HashMap<>();
        Streams.forEachPair(
                Streams.stream(Iterables.filter(members, Member.Parameter.class)),
                arguments.stream(),
                (parameter, value) -> values.put(parameter.name().text(), value));
        MemberText text = new MemberText(members, constants, values);
        for (Member member : members) {
            if (member instanceof Member.Invariant || member instanceof Member.LocalProperty) {
                Name name = ((Member.Named) member).name();
                String kind = member instanceof Member.Invariant ? "invariant " : "property ";
                String meaning = kind + path + text.of(member).getValue();
                size.spend(1 + MemberBlock.elementsIn(meaning), name.location());
                demands.add(new Demand(kind + path + name.text(), meaning));
            } else if (member instanceof Member.Input input && input.required()) {
                String title = "required event " + path + input.name().text();
                size.spend(1 + MemberBlock.elementsIn(title), input.name().location());
                demands.add(new Demand(title, title));
            } else if (member instanceof Member.Instance instance) {
                List<String> given =
                        instance.arguments().stream().map(text::number).toList();
                size.spend(
                        1 + MemberBlock.elementsIn(path + given),
                        instance.name().location());
                collect(instance.module().text(), path + instance.name().text() + ".", given, demands, size);
            }
        }
    }
}
