package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.reachline.model.Property;
import org.reachline.testing.Models;

final class OldModelTest {
    @Test
    void anOldModelGetsTheConstantsThatItHasAndDoesNotSetItself() {
        Sources old = Models.sources("constant a = 1  constant b = 1  configuration A { }")
                .withConstants(Map.of("b", 7));
        Sources revision = Models.sources("").withConstants(Map.of("a", 2, "b", 3, "c", 4));

        assertThat(OldModel.of(revision.withAgainst(old)).asked().constants()).isEqualTo(Map.of("a", 2, "b", 7));
    }

    @Test
    void anOldNetGetsTheFormulasAndTheIgnoredTools() {
        Sources net = Models.sources(
                "<pnml><net id='n'><place id='p'><toolspecific tool='Draw'><wobble>3</wobble></toolspecific></place></net></pnml>");
        String formulas =
                "<property-set><property><id>most</id><formula><place-bound><place>p</place></place-bound></formula></property></property-set>";
        Sources revision = net.withFormulas(new Sources("f.xml", Map.of("f.xml", formulas.getBytes(UTF_8))))
                .ignoringToolData(List.of("Draw"));

        ParsedModel old = ModelReader.parse(OldModel.of(revision.withAgainst(net)));

        assertThat(ModelReader.parse(net).unreadToolData()).isNotEmpty();
        assertThat(old.unreadToolData()).isEmpty();
        assertThat(old.properties()).extracting(Property::name).containsExactly("most");
    }
}
