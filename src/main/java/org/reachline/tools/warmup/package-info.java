/** Has an idle node check generated models, so that the JVM has compiled its code before the first real job. */
package org.reachline.tools.warmup;
