/** How work ends without an answer, and work whose failure costs only time. */
package org.reachline.platform.failure;
