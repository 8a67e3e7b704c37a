"""What a user does in the import panel."""

from playwright.sync_api import expect


def write_file(path, text):
    path.parent.mkdir(exist_ok=True)
    path.write_text(text)
    return path


def choose_file(page, path):
    page.get_by_label("File", exact=True).set_input_files(path)


def preview_file(page):
    page.get_by_role("button", name="Preview").press("Enter")
    return page.locator("#import-result")


def get_publish_button(page):
    return page.get_by_role("button", name="Publish").and_(page.locator(".primary"))


def prepare_publication(page, path):
    choose_file(page, path)
    result = preview_file(page)
    expect(get_publish_button(page)).to_be_visible()
    return result
