# 1808: The browser chat has silent holes if a user opens a second browser

- **Found by** a tester (a model), in Chromium.
- **Cause:** All of a user's browsers had one client ID, and so one cursor, but each kept its own lines.
- **Fix:** A browser stores a client ID with its lines. It announces its user again after another browser's will.
- **Test:** examples/browser-chat/chat.test.js.
