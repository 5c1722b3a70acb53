/** A warehouse's stock, which never falls below zero. {@code docs/apps.md} walks through it. */
@NullMarked
package example.stock;

import org.jspecify.annotations.NullMarked;
