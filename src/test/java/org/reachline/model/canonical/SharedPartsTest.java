package org.reachline.model.canonical;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.ExtremeModels.repeat;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.reachline.model.Formula;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.testing.Allocations;
import org.reachline.testing.Models;

/** What claims have in common is paid for once, and each claim can still be asked alone. */
class SharedPartsTest {
    @Test
    void fairLinesAndPropertiesAddUpAndDoNotMultiply() {
        assertThat(cost(fair(3_000, 1_000))).isLessThan(2 * (cost(fair(3_000, 1)) + cost(fair(1, 1_000))));
    }

    @Test
    void eachOfManyStationsMayHaveAFairLineAndAProperty() {
        String stations =
                "module M { place a = 1  transition t : a -> a  fair t  property p : AF a } configuration C { %s }";

        assertThat(cost(stations.formatted(repeat(2_000, "instance m# : M"))))
                .isLessThan(8 * cost(stations.formatted(repeat(500, "instance m# : M"))));
    }

    @Test
    void aLocalPropertyOfManyModesHasItsFormulaOnce() {
        String modes =
                "module M { place a = 1  transition t : a -> a  property p : EF (a %s) } initial C0  configuration Hub { instance m : M }"
                        + repeat(100, "configuration C# extends Hub {}  switch s# : C# -> Hub keep all");

        assertThat(bytes(modes.formatted(repeat(50, "or a > #"))).length - bytes(modes.formatted("")).length)
                .isLessThan(100 * 50 * 20);
    }

    @Test
    void aClaimThatIsAskedAloneKeepsItsFairLines() {
        byte[] whole = bytes(fair(3, 4) + " property unfair : EF m0.a");
        Task decoded = CanonicalTask.decode(whole);

        for (int index = 0; index < decoded.claims().size(); index++) {
            assertThat(CanonicalTask.decode(TaskBytes.of(whole).asking(List.of(index)))
                            .claims())
                    .containsExactly(decoded.claims().get(index));
        }
        assertThat(decoded.claims())
                .filteredOn(claim -> claim.scope().fair().size() == 3)
                .hasSize(4);
    }

    @Test
    void otherFairLinesGiveAClaimAnotherKey() {
        String model =
                "module M { place a = 1, b  transition t : a -> a  transition u : a -> b  %s } configuration C { instance m : M } property p : AF m.b";
        CanonicalTask order = CanonicalTask.withClaimsApart(task(model.formatted("")));

        assertThat(List.of("", "fair t", "fair u", "rare t", "fair u rare t"))
                .map(lines -> HashCode.fromBytes(
                        order.bytesOf(task(model.formatted(lines)).claims().getLast())))
                .doesNotHaveDuplicates();
    }

    @Test
    void equalComparisonsAreOneObject() {
        String text = "module M { place a = 1 } configuration C { instance m : M  invariant i : m.a > 7 or m.a > 7 }";
        Set<Formula.Comparison> objects = Sets.newIdentityHashSet();
        for (Task task : List.of(task(text), CanonicalTask.decode(bytes(text)))) {
            task.model()
                    .configurations()
                    .getFirst()
                    .invariants()
                    .getFirst()
                    .formula()
                    .comparisons()
                    .forEach(objects::add);
        }

        assertThat(objects).hasSize(1);
    }

    private static String fair(int lines, int properties) {
        return "module M { place a = 1  %s } configuration C { instance m0 : M } %s"
                .formatted(
                        repeat(lines, "transition t# : a[#, inf] -> a  fair t#"),
                        repeat(properties, "property p# : AF m0.a < #"));
    }

    private static long cost(String text) {
        return Allocations.of(
                () -> assertThat(CanonicalTask.decode(bytes(text)).claims()).isNotEmpty());
    }

    private static byte[] bytes(String text) {
        return CanonicalTask.of(task(text)).bytes();
    }

    private static Task task(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        return Task.of(parsed.model())
                .withClaims(parsed.properties().stream().map(Property::claim).toList());
    }
}
