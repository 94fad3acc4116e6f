package org.reachline.testing;

import com.google.common.base.Throwables;
import java.net.URL;
import java.util.Arrays;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.reachline.platform.failure.Defects;

/** Fails every test in which the product has noted a defect, unless the tests' own code threw that. JUnit finds it by itself. */
public final class DefectWatch implements AfterEachCallback {
    @Override
    public void afterEach(ExtensionContext context) {
        if (context.getExecutionException().isEmpty()) {
            assertNone();
        } else {
            Defects.drain();
        }
    }

    static void assertNone() {
        for (Throwable defect : Defects.drain()) {
            if (!isInjected(defect)) {
                throw new AssertionError("The product has noted a defect: " + defect, defect);
            }
        }
    }

    private static boolean isInjected(Throwable defect) {
        String tests = DefectWatch.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString();
        return Arrays.stream(Throwables.getRootCause(defect).getStackTrace())
                .map(StackTraceElement::getClassName)
                .filter(name -> name.startsWith("org.reachline."))
                .findFirst()
                .map(name -> DefectWatch.class.getResource("/" + name.replace('.', '/') + ".class"))
                .map(URL::toString)
                .filter(file -> file.startsWith(tests))
                .isPresent();
    }
}
